package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.Failure;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.process.workload.ServerProbe;
import io.batondb.verification.process.workload.WorkloadSet;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Gives each test a deployment of its own. A failed test leaves its logs and data in {@code
 * target/process-tests}.
 */
@Tag("process")
@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
abstract class ProcessTestBase {
  static final String EAST = Site.EAST.toString();
  static final String WEST = Site.WEST.toString();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS, factory = DirectoryFactory.class)
  Path directory;

  ProcessDeployment deployment;
  WorkloadSet workloads;
  Faults faults;
  ReplicationLag lag;

  /** Runs commands in the site east. */
  Commands commands;

  private int writerCount;

  LocalSettings getSettings() {
    return ProcessDeployment.DEFAULT_SETTINGS;
  }

  @BeforeEach
  void startDeployment() throws Exception {
    deployment = ProcessDeployment.start(directory, getSettings());
    workloads = new WorkloadSet(deployment, 1);
    faults = new Faults(deployment);
    lag = new ReplicationLag(deployment);
    commands = new Commands(deployment, Site.EAST);
  }

  @AfterEach
  void stopDeployment() {
    if (deployment != null) {
      deployment.close();
    }
  }

  /** Runs a switchover with catch-up, which must complete. */
  RoleChange switchOver(String target) throws Exception {
    deployment.waitForStatus(
        "a switchover could start", status -> status.switchoverBlockers().isEmpty());
    return requireCompleted(commands.run("switchover --max-pause 1m --to " + target), target);
  }

  static RoleChange requireCompleted(CommandResult result, String target) {
    RoleChange change = RoleChangeLog.parseResult(result, ExitStatus.OK);
    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
    assertThat(change.active()).isEqualTo(target);
    assertThat(change.watermark()).isNotEmpty();
    return change;
  }

  static RoleChange requireRolledBack(CommandResult result, String active) {
    RoleChange change = RoleChangeLog.parseResult(result, ExitStatus.ROLES_UNCHANGED);
    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    assertThat(change.active()).isEqualTo(active);
    return change;
  }

  /** Requires east to be Active, and every partition to save a write in {@code expectedEpoch}. */
  void requireWritableEast(long expectedEpoch) throws Exception {
    assertThat(deployment.getSession().getStatus().getCluster(EAST).role()).isEqualTo(Role.ACTIVE);
    var client = RecordingClient.create(deployment, Site.EAST, "writer-in-epoch-" + expectedEpoch);
    assertThat(RowKey.listKeysByPartition(deployment.getTable().partitionCount()))
        .extracting(key -> client.put(key).getReceipt().epoch())
        .containsOnly(expectedEpoch);
  }

  /**
   * Requires each of {@code servers} to refuse a put of {@code epoch} and a strong read in every
   * partition.
   */
  void requireNoAnswers(long epoch, String... servers) throws Exception {
    for (String server : servers) {
      try (var probe = new ServerProbe(deployment, deployment.getServer(server))) {
        var responses = new ArrayList<CompletableFuture<Message>>();
        for (RowKey key : RowKey.listKeysByPartition(deployment.getTable().partitionCount())) {
          responses.add(probe.put(key, epoch).response());
          responses.add(probe.readParcel(key));
        }
        assertThat(responses)
            .extracting(CompletableFuture::join)
            .as("answers of server=%s", server)
            .hasOnlyElementsOfType(Failure.class);
      }
    }
  }

  /** Waits until the status says that a restarted majority waits for {@code server}. */
  void waitUntilAwaited(String server) throws Exception {
    deployment.waitForStatus(
        "the majority waited for " + server,
        status ->
            status.problems().stream()
                .anyMatch(problem -> problem.message().contains("servers=[" + server + "]")));
  }

  List<Receipt> writeToEveryPartition() throws Exception {
    var client = RecordingClient.create(deployment, Site.EAST, "writer-" + ++writerCount);
    return RowKey.listKeysByPartition(deployment.getTable().partitionCount()).stream()
        .map(key -> client.put(key).getReceipt())
        .toList();
  }

  /** Waits until west, the Standby, has the writes of {@code receipts}. */
  void waitUntilReplicated(List<Receipt> receipts) throws Exception {
    for (Receipt receipt : receipts) {
      deployment.waitForStatus(
          "the Standby had " + receipt,
          status ->
              status.getCluster(WEST).partitions().stream()
                  .anyMatch(partition ->
                      partition.partition() == receipt.partition()
                          && partition.position() >= receipt.position()));
    }
  }

  /** Waits until a switchover is in the role record, and writes still flow. */
  PairStatus waitForCatchUp() throws Exception {
    return deployment.waitForStatus(
        "the switchover was catching up",
        status -> status.transition() != null && status.writable());
  }

  /** Waits until every partition has committed its fence. */
  PairStatus waitForDrain() throws Exception {
    return deployment.waitForStatus("the switchover was draining", PairStatus::fenced);
  }

  /** Requires another write on every running path, stops the workloads, and runs the audit. */
  void finishAndAudit() throws Exception {
    workloads.waitForProgress();
    workloads.stop();
    new Audit(deployment).verify();
  }

  static final class DirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(
          Files.createDirectories(Path.of("target", "process-tests").toAbsolutePath()),
          test.getRequiredTestMethod().getName() + "-");
    }
  }
}
