package io.batondb.verification.drivers;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.batondb.cli.admin.TransitionRunner;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.protocol.Address;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.process.ProcessDeployment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Four drivers write through each cluster, with their default settings. They have real-time limits
 * down to 600 ms, so the test needs idle cores. {@code -Dbatondb.drivers.full=true} runs ten
 * switchovers instead of two, and restarts every server instead of two.
 */
@Isolated
@Tag("process")
@Tag("drivers")
@Timeout(900)
class DriverSwitchoverTest {
  private static final boolean IS_FULL = Boolean.getBoolean("batondb.drivers.full");
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<WriterProcess> writers = new ArrayList<>();
  private ProcessDeployment deployment;
  private LocalDeployment processes;

  @BeforeEach
  void startDeployment() throws Exception {
    deployment =
        ProcessDeployment.start(directory.resolve("pair"), ProcessDeployment.DEFAULT_SETTINGS);
    processes = deployment.getProcesses();
  }

  @AfterEach
  void stopDeployment() {
    deployment.close();
  }

  @Test
  void driversWriteWithoutAnErrorThroughSwitchoversRestartsAndMaintenance() throws Exception {
    assertThat(runPythonExample()).isEqualTo("1 Leeds\n");
    try (CqlSession session = openSession("east-1")) {
      session.execute(
          "CREATE KEYSPACE drivers WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
      session.execute(
          "CREATE TABLE drivers.writes (writer text, number int, PRIMARY KEY (writer, number))");
    }
    for (WriterProcess.Language language : WriterProcess.Language.values()) {
      for (String cluster : List.of("east", "west")) {
        String name = language.name().toLowerCase(Locale.ROOT) + "-" + cluster;
        writers.add(
            deployment.addResource(
                new WriterProcess(language, name, getCqlAddress(cluster + "-1"), directory)));
      }
      waitForProgress();
    }

    for (int index = 0; index < (IS_FULL ? 10 : 2); index++) {
      deployment.waitUntilHealthy();
      runTransition(
          TransitionRunner.createSwitchover(
              index % 2 == 0 ? "west" : "east", MAX_PAUSE, ProcessDeployment.TIMEOUT, false));
    }
    for (int number = 1; number <= (IS_FULL ? 3 : 1); number++) {
      deployment.logEvent("restarting the servers with number=" + number);
      processes.stop("east-" + number, "west-" + number);
      processes.start("east-" + number, "west-" + number);
      deployment.waitUntilHealthy();
      waitForProgress();
    }
    if (IS_FULL) {
      runTransition(TransitionRunner.createRequest(Transition.Kind.OFFLINE, "west", false));
    }
    deployment.logEvent("stopping the Standby");
    processes.stop("west-1", "west-2", "west-3");
    waitForProgress();

    var expectedRows = new HashSet<String>();
    for (WriterProcess writer : writers) {
      writer.stopWriting();
      expectedRows.addAll(writer.listWrittenRows());
    }
    try (CqlSession session = openSession("east-2")) {
      var storedRows = new HashSet<String>();
      session
          .execute("SELECT writer, number FROM drivers.writes")
          .forEach(row -> storedRows.add(row.getString(0) + " " + row.getInt(1)));
      assertThat(storedRows).isEqualTo(expectedRows);
    }
    System.out.println("the drivers have written rowCount=" + expectedRows.size());
  }

  private String runPythonExample() throws Exception {
    Process example =
        new ProcessBuilder(
                WriterProcess.getInstalledPath("conda/bin/python"),
                "../examples/python/visits.py",
                getCqlAddress("west-2"))
            .redirectErrorStream(true)
            .start();
    return new String(example.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private void runTransition(Transition transition) throws Exception {
    RoleChange change = new TransitionRunner(deployment.getSession(), _ -> {}).run(transition);
    deployment.logEvent(change.toString());
    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
    waitForProgress();
  }

  private void waitForProgress() throws Exception {
    var rowCounts = new ArrayList<Integer>();
    for (WriterProcess writer : writers) {
      rowCounts.add(writer.listWrittenRows().size());
    }
    for (int index = 0; index < writers.size(); index++) {
      WriterProcess writer = writers.get(index);
      int targetCount = rowCounts.get(index) + 10 * DriverWriter.WORKER_COUNT;
      deployment.waitUntil("a driver writes", () -> writer.listWrittenRows().size() >= targetCount);
    }
  }

  private String getCqlAddress(String server) throws Exception {
    return processes.getProcess(server).cqlAddress();
  }

  private CqlSession openSession(String server) throws Exception {
    return CqlSession.builder()
        .addContactPoint(Address.parse("cqlAddress", getCqlAddress(server)).resolve())
        .withLocalDatacenter("datacenter1")
        .build();
  }
}
