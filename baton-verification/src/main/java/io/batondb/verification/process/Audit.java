package io.batondb.verification.process;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.ProcessStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Checks the end of a run: every acknowledged write from every path is on the Active, each key has
 * its expected final value, no refused write appears, every read was linearizable, and all replicas
 * of both clusters hold the same rows. Only a write that a loss report lists may be missing.
 */
public record Audit(ProcessDeployment deployment) {
  /**
   * Runs the audit. All workloads must have stopped, and all faults must have been healed.
   *
   * @throws AssertionError with the first violations
   */
  public void verify() throws IOException, InterruptedException {
    requireRunningProcesses();
    PairStatus status = deployment.waitUntilHealthy();
    waitForInboundLink();
    // Its checkpoints also prove that every replica has caught up, so stale reads are now exact.
    new Commands(deployment, Site.EAST).run("verify --timeout 3m").requireStatus(ExitStatus.OK);

    History history = deployment.getHistory();
    BatonClient client =
        deployment.createClient(deployment.getProcesses().getClientConfig(Site.EAST));
    history.recordFinalContents("the Active", exportValues(client, ReadOptions.STRONG));
    for (String cluster : status.clusters().keySet()) {
      history.recordFinalContents(
          cluster, exportValues(client, ReadOptions.STALE.withCluster(cluster)));
    }
    List<RoleChange> changes = RoleChangeLog.fetchAll(deployment.getSession());
    changes.forEach(change -> history.recordEpochOwner(change.epoch(), change.active()));
    history.verify();
    deployment.getFailovers().verifyReports();
    List<Write> writes = history.getSurvivingWrites();
    changes.forEach(change -> checkWatermark(change, writes));
    requireRunningProcesses();
    deployment.logEvent(
        "the audit passed with writeCount=%d, readCount=%d"
            .formatted(writes.size(), history.getReadCount()));
  }

  private void requireRunningProcesses() throws IOException {
    for (ProcessStatus process : deployment.getProcesses().list()) {
      if (!process.running()) {
        throw new AssertionError(
            "process=%s has exited; see %s".formatted(process.name(), process.logFile()));
      }
    }
  }

  private void waitForInboundLink() throws IOException, InterruptedException {
    deployment.waitForStatus(
        deployment.getThirdSession(),
        "the inbound link had caught up",
        status ->
            status.writable()
                && status.links().stream()
                    .allMatch(link -> Objects.equals(link.pendingPositions(), 0L)));
  }

  private static Map<String, String> exportValues(BatonClient client, ReadOptions options) {
    return client
        .scanAll(RowKey.TABLE, options)
        .map(RowKey::toEntry)
        .collect(
            Collectors.toMap(RowKey.Entry::key, entry -> Objects.requireNonNull(entry.value())));
  }

  /** The watermark must separate the writes of earlier epochs from all later ones. */
  private static void checkWatermark(RoleChange change, List<Write> writes) {
    if (change.request().kind() != Transition.Kind.SWITCHOVER || change.watermark().isEmpty()) {
      return;
    }
    for (Write write : writes) {
      Receipt receipt = write.getReceipt();
      if (receipt != null && write.getWriter().getPath() != WritePath.INBOUND) {
        RoleChange.Watermark watermark = change.watermark().get(receipt.partition());
        if ((receipt.epoch() < change.epoch()) != (receipt.position() < watermark.position())) {
          throw new AssertionError(
              "%s is on the wrong side of %s, which began epoch=%d"
                  .formatted(write, watermark, change.epoch()));
        }
      }
    }
  }
}
