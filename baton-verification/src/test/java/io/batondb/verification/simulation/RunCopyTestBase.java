package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PeerMessage.StagingReport;
import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A pair whose copies take seconds, and the pages and reports that its servers send. */
abstract class RunCopyTestBase {
  static final List<RowKey> KEYS =
      IntStream.range(0, 600).mapToObj(index -> new RowKey("key" + index, 0)).toList();
  private static final int KEYS_PER_ROUND = 10;
  private static final long BYTES_PER_SECOND = 5000;

  /** A page of runs. */
  record Page(Machine sender, Machine receiver, PeerMessage.SnapshotPage message) {
    long getEndOffset() {
      return message.cursor().offset() + message.data().length;
    }
  }

  final List<Page> pages = new ArrayList<>();
  final List<StagingReport> reports = new ArrayList<>();
  Simulation simulation;

  void startSimulation(long seed, int serverCount, int partitionCount) {
    createSimulation(seed, serverCount, partitionCount);
    writeKeys();
  }

  void createSimulation(long seed, int serverCount, int partitionCount) {
    simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                serverCount,
                partitionCount,
                1,
                2,
                Duration.ofMillis(35),
                4 << 20,
                Scenario.createSettings(Duration.ofSeconds(1), 256)
                    .withSnapshotRate(BYTES_PER_SECOND)));
  }

  void writeKeys() {
    // The log is truncated only if it has many entries.
    for (int index = 0; index < KEYS.size(); index += KEYS_PER_ROUND) {
      Scenario.writeKeys(
          simulation, KEYS.subList(index, index + KEYS_PER_ROUND), ClientWorkload::put);
    }
    simulation.runFor(Duration.ofSeconds(5));
    simulation
        .getNetwork()
        .addObserver((source, destination, message) -> {
          if (message instanceof PeerMessage.SnapshotPage page
              && page.cursor().part() == SnapshotCursor.Part.RUNS) {
            pages.add(new Page(source, destination, page));
          } else if (message instanceof StagingReport report) {
            reports.add(report);
          }
        });
  }

  List<SimulatedServer> getReplicas(String cluster) {
    return simulation.getPair().getReplicas(cluster, 0);
  }

  static AppliedLog getLog(SimulatedServer server) {
    return server.findNode().findLog(0);
  }

  CompletableFuture<RoleChange> startDiscard() {
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    return simulation.getOperator().startRejoin(true);
  }

  void finishRejoin(CompletableFuture<RoleChange> rejoin) {
    Scenario.requireCompleted(simulation.awaitResult(rejoin, LONG_TIMEOUT));
    simulation.finishAndVerify();
  }

  static void replaceDisk(SimulatedServer server) {
    server.kill();
    server.getDisk().restoreImage(new DiskImage());
    server.start();
  }

  /** Returns the bytes that the Active has sent, in units of one whole copy. */
  double countCopies() {
    List<Page> sent = pages.stream().filter(page -> page.sender().getSite().equals(EAST)).toList();
    return (double) sent.stream().mapToLong(page -> page.message().data().length).sum()
        / sent.stream().mapToLong(Page::getEndOffset).max().orElseThrow();
  }
}
