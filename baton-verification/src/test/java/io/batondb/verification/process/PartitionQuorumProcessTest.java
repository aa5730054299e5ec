package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * With five servers per cluster, one partition can lose its quorum while the others keep theirs.
 */
class PartitionQuorumProcessTest extends ProcessTestBase {
  private static final int PARTITION_COUNT = 4;
  private static final long SEGMENT_BYTES = 64 << 20;

  @Override
  LocalSettings getSettings() {
    return super.getSettings().withServerCount(5).withPartitionCount(PARTITION_COUNT);
  }

  @Test
  void switchoverRollsBackWhileOneStandbyPartitionHasNoQuorum() throws Exception {
    workloads.startAllPaths();
    String[] killedServers = findServersThatShareOnePartition();
    faults.kill(killedServers);
    deployment.waitForStatus(
        "all partitions of west but one had a leader",
        status -> status.getCluster(WEST).partitions().size() == PARTITION_COUNT - 1);

    requireRolledBack(commands.run("switchover --to west --now --max-pause 3s"), EAST);
    requireWritableEast(2);

    faults.start(killedServers);
    assertThat(switchOver(WEST).epoch()).isEqualTo(3);
    finishAndAudit();
  }

  private String[] findServersThatShareOnePartition() throws InterruptedException {
    Topology topology = deployment.getSession().getView().topology();
    for (ServerInfo first : topology.getServers(WEST)) {
      for (ServerInfo second : topology.getServers(WEST)) {
        List<Integer> partitions = topology.getPartitions(second);
        if (first.id() < second.id()
            && topology.getPartitions(first).stream().filter(partitions::contains).count() == 1) {
          return new String[] {first.name(), second.name()};
        }
      }
    }
    throw new AssertionError("no two servers share exactly one partition in " + topology);
  }

  /**
   * The log is freed in the order of its writes, and the leaderless replica can truncate nothing.
   */
  @Test
  void partitionWithoutQuorumDoesNotKeepTheLogAboveItsBudget() throws Exception {
    String[] victims = findServersThatShareOnePartition();
    String survivor = findThirdReplica(victims);
    var disk = new Disk(deployment, survivor);
    workloads.startAllPaths();
    faults.kill(victims);
    faults.kill(survivor);
    disk.setLimit("logBudgetBytes", SEGMENT_BYTES);
    faults.start(survivor);

    lag.fillLog(Site.EAST, 24);
    deployment.waitUntil(
        "the log of " + survivor + " was within its budget and had lost its first segments",
        () -> {
          List<Path> segments = disk.listLogSegments();
          return segments.size() <= 2 && !segments.getFirst().endsWith("0000000000000001.log");
        });

    faults.kill(survivor);
    faults.start(survivor, victims[0], victims[1]);
    switchOver(WEST);
    finishAndAudit();
  }

  private String findThirdReplica(String... servers) throws InterruptedException {
    Topology topology = deployment.getSession().getView().topology();
    List<String> names = List.of(servers);
    return topology.getPlacement(WEST).stream()
        .map(ids -> ids.stream().map(id -> topology.findServer(id).name()).toList())
        .filter(replicas -> replicas.containsAll(names))
        .flatMap(List::stream)
        .filter(name -> !names.contains(name))
        .findFirst()
        .orElseThrow();
  }
}
