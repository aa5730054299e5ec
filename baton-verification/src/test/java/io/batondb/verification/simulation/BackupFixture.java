package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.backup.BackupSession;
import io.batondb.producer.backup.BackupStatus;
import io.batondb.producer.backup.Backups;
import io.batondb.producer.backup.Restores;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.TimeRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.storage.SimulatedBackupLocations;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.RowTimeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A simulated pair with a backup, and the rows that its restores must give. */
abstract class BackupFixture {
  static final BackupLocation LOCATION = new BackupLocation("/backups/pair", null, null);
  static final Duration UPLOAD_INTERVAL = Duration.ofSeconds(2);
  static final Duration DAY = Duration.ofDays(1);

  Simulation simulation;
  SimulatedBackupLocations locations;
  SimulatedBackupSession session;
  Backups backups;
  private RowTimeline timeline;
  private int restoreCount;

  void startSimulation(Simulation started) {
    simulation = started;
    locations = simulation.getPair().getBackupLocations();
    timeline = new RowTimeline(simulation.getPair());
    session = openSession(simulation.getPair());
    backups = new Backups(session);
  }

  SimulatedBackupSession openSession(SimulatedPair pair) {
    return new SimulatedBackupSession(simulation, pair);
  }

  BackupStatus startBackup() {
    return startBackup(DAY, DAY);
  }

  BackupStatus startBackup(Duration retention, Duration baseInterval) {
    return backups.startBackup(
        new BackupSettings(LOCATION, retention, baseInterval, UPLOAD_INTERVAL));
  }

  long getTimeMillis() {
    return session.getTimeMillis();
  }

  NavigableMap<String, byte[]> getObjects() {
    return locations.getObjects(LOCATION);
  }

  List<Problem.Kind> listProblems() {
    return Scenario.getStatus(simulation).problems().stream()
        .map(Problem::kind)
        .distinct()
        .toList();
  }

  Map<String, String> restoreValues(BackupSession target, String table, @Nullable Long timeMillis) {
    String name = "restored" + ++restoreCount;
    new Restores(target, LOCATION, false).restoreTable(table, name, timeMillis);
    return readValues(target, name);
  }

  Map<String, String> readValues(BackupSession target, String table) {
    return SimulatedBackupSession.readValues(target, table);
  }

  Map<String, String> computeValues(long timeMillis) {
    return timeline.computeValues(session.fetchCatalog().getTable(RowKey.TABLE).id(), timeMillis);
  }

  void assertExactRestore(long timeMillis) {
    assertThat(restoreValues(session, RowKey.TABLE, timeMillis))
        .as("rows at timeMillis=%d", timeMillis)
        .isEqualTo(computeValues(timeMillis));
  }

  /** Restores both ends of {@code range}, and random times within it. */
  void assertExactRestores(TimeRange range, int randomCount) {
    assertExactRestore(range.fromMillis());
    assertExactRestore(range.toMillis());
    for (int count = 0; count < randomCount; count++) {
      assertExactRestore(
          simulation
              .getDeployment()
              .getEvents()
              .getRandom()
              .nextLong(range.fromMillis(), range.toMillis() + 1));
    }
  }

  /**
   * Requires an intact backup that covers every time from {@code startMillis} until a moment ago.
   */
  TimeRange requireContinuousBackup(long startMillis) {
    long endMillis = getTimeMillis();
    simulation.runFor(UPLOAD_INTERVAL.multipliedBy(4));
    Backups.Verification result = backups.verifyBackup(LOCATION);
    assertThat(result.defects()).isEmpty();
    assertThat(result.ranges())
        .anyMatch(range -> range.contains(startMillis) && range.contains(endMillis));
    return new TimeRange(startMillis, endMillis);
  }
}
