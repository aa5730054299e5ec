package io.batondb.verification.simulation;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.backup.Backups;
import io.batondb.producer.backup.Restores;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.message.TimeRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.RowTimeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A backup runs through a simulation's faults. Afterwards it covers the present, has no defect, and
 * restores exactly the surviving rows of every time that it claims to cover.
 */
final class BackupWorkload {
  private static final BackupLocation LOCATION = new BackupLocation("/backups/pair", null, null);
  private static final Duration UPLOAD_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RETENTION = Duration.ofDays(1);

  // A server derives the size of its objects from that of its cache.
  private static final int OBJECTS_PER_CACHE = 16;
  private static final int MIN_OBJECT_BYTES = 1 << 10;

  /** A row of the workloads with its share of a record's headers. */
  private static final int BYTES_PER_POSITION = 128;

  /** The longest call of a simulated location. */
  private static final Duration UPLOAD_DURATION = Duration.ofMillis(400);

  private final Simulation simulation;
  private final SimulatedPair pair;
  private final EventQueue events;
  private final RowTimeline timeline;
  private final SimulatedBackupSession session;
  private final Backups backups;
  private final long objectBytes;
  private int restoreCount;

  /** Starts the backup. Call it before the first write. */
  BackupWorkload(Simulation simulation, NodeSettings settings) {
    objectBytes = Math.max(MIN_OBJECT_BYTES, settings.cacheBytes() / OBJECTS_PER_CACHE);
    this.simulation = simulation;
    pair = simulation.getPair();
    events = simulation.getDeployment().getEvents();
    timeline = new RowTimeline(pair);
    session = new SimulatedBackupSession(simulation, pair);
    backups = new Backups(session);
    backups.startBackup(
        new BackupSettings(
            LOCATION, RETENTION, events.drawDuration(2000, 60_000), UPLOAD_INTERVAL));
    pair.getBackupLocations().setFailureProbability(events.drawElement(List.of(0.0, 0.01, 0.1)));
  }

  /** Call it after {@link Simulation#finishAndVerify}. */
  void verifyRestores() {
    pair.getBackupLocations().setFailureProbability(0);
    long endMillis = session.getTimeMillis();
    awaitRestorePoint(endMillis);
    Backups.Verification result = backups.verifyBackup(LOCATION);
    if (result.ranges().stream().noneMatch(range -> range.toMillis() >= endMillis)) {
      throw new AssertionError(
          "the backup has not passed timeMillis=%d: %s".formatted(endMillis, result));
    }
    if (!result.defects().stream().allMatch(this::isGapAfterLastResort)) {
      throw new AssertionError("the backup has defects=" + result.defects());
    }
    for (TimeRange range : result.ranges()) {
      verifyRestore(range.fromMillis());
      verifyRestore(events.getRandom().nextLong(range.fromMillis(), range.toMillis() + 1));
      verifyRestore(range.toMillis());
    }
  }

  /**
   * The deadline allows for one upload of the whole stream, since a small cache makes many objects.
   */
  private void awaitRestorePoint(long timeMillis) {
    long positionCount =
        IntStream.range(0, pair.getPartitionCount()).mapToLong(pair::getMaxPosition).sum();
    long deadlineNanos =
        events.getNanoTime()
            + Simulation.PROGRESS_TIMEOUT
                .plus(
                    UPLOAD_DURATION.multipliedBy(positionCount * BYTES_PER_POSITION / objectBytes))
                .toNanos();
    long reachedMillis = 0;
    long progressNanos = events.getNanoTime();
    while (reachedMillis < timeMillis
        && events.getNanoTime() < deadlineNanos
        && events.getNanoTime() - progressNanos < Simulation.PROGRESS_TIMEOUT.toNanos()) {
      simulation.runFor(UPLOAD_INTERVAL);
      long restorePointMillis = backups.getStatus().getRestorePointMillis();
      if (restorePointMillis > reachedMillis) {
        reachedMillis = restorePointMillis;
        progressNanos = events.getNanoTime();
      }
    }
  }

  /** A report that covers uploaded writes makes their times a gap, also the first ones. */
  private boolean isGapAfterLastResort(String defect) {
    return defect.startsWith("the backup begins at") && pair.getRoles().recoveryVersion() > 0;
  }

  private void verifyRestore(long timeMillis) {
    String name = "restored" + ++restoreCount;
    new Restores(session, LOCATION, false).restoreTable(RowKey.TABLE, name, timeMillis);
    Map<String, String> restored = SimulatedBackupSession.readValues(session, name);
    Map<String, String> expected =
        timeline.computeValues(session.fetchCatalog().getTable(RowKey.TABLE).id(), timeMillis);
    Set<Integer> exemptPartitions = simulation.findExemptPartitions();
    Stream.concat(restored.keySet().stream(), expected.keySet().stream())
        .filter(key -> !Objects.equals(restored.get(key), expected.get(key)))
        .filter(key ->
            !exemptPartitions.contains(
                RowKey.parseName(key).getPartition(pair.getPartitionCount())))
        .findFirst()
        .ifPresent(key -> {
          throw new AssertionError(
              "the restore of timeMillis=%d gives key=%s the value=%s, not expectedValue=%s"
                  .formatted(timeMillis, key, restored.get(key), expected.get(key)));
        });
  }
}
