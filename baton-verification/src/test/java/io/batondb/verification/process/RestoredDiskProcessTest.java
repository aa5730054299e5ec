package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.ProcessKind;
import io.batondb.cli.local.ProcessStatus;
import io.batondb.cli.local.Site;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import org.junit.jupiter.api.Test;

/** A restored data directory of which only the Standby's stream is a witness. */
class RestoredDiskProcessTest extends ProcessTestBase {
  @Test
  void activeFetchesItsLostWritesFromTheStandby() throws Exception {
    restoreOldDisk();
    faults.start(faults.listServers(Site.WEST));
    faults.findLeader(WEST, 0);
    faults.start("east-2", "east-3");
    waitUntilAwaited("east-1");
    commands.run("recover --cluster east --accept-data-loss").requireStatus(ExitStatus.OK);

    deployment.waitForStatus(
        "east had reported its repair", status -> status.epoch() > 1 && status.writable());
    writeHop(2);
    faults.start("east-1");
    deployment.waitUntilHealthy();
    switchOver(WEST);
    new Audit(deployment).verify();
  }

  @Test
  void forkWithoutTheStandbyIsResolvedByTheRunbook() throws Exception {
    int partitionCount = deployment.getTable().partitionCount();
    restoreOldDisk();
    faults.start("east-2", "east-3");
    waitUntilAwaited("east-1");
    commands
        .run("recover --cluster east --accept-data-loss --powered-off")
        .requireStatus(ExitStatus.OK);
    writeHop(2);
    faults.start(faults.listServers(Site.WEST));
    deployment.waitForStatus(
        "every partition had stopped in both clusters",
        status ->
            status.clusters().values().stream()
                    .flatMap(cluster -> cluster.partitions().stream())
                    .filter(partition ->
                        partition.suspension() != null && partition.suspension().isResolvable())
                    .count()
                == 2L * partitionCount);

    commands.run("recover fork").requireStatus(ExitStatus.ROLES_UNCHANGED);
    commands.run("recover fork --keep east --accept-data-loss").requireStatus(ExitStatus.OK);

    assertThat(
            commands
                .run("loss-report --wait 3m --replay")
                .requireStatus(ExitStatus.OK)
                .parseJson()
                .get("replayedRowCount")
                .asInt())
        .isEqualTo(partitionCount);
    faults.start("east-1");
    commands.run("rejoin west").requireStatus(ExitStatus.OK);
    deployment.waitUntilHealthy();
    commands.run("verify").requireStatus(ExitStatus.OK);
  }

  private void writeHop(int hop) throws Exception {
    var client = RecordingClient.create(deployment, Site.EAST, "writer-" + hop);
    RowKey.listKeysByPartition(deployment.getTable().partitionCount())
        .forEach(key -> client.put(new RowKey(key.parcel(), hop)));
  }

  /** Leaves all servers down, and east-2 and east-3 without the writes of hop 1. */
  private void restoreOldDisk() throws Exception {
    writeHop(0);
    String[] roleStoreMembers =
        deployment.getProcesses().list().stream()
            .filter(process -> process.kind() == ProcessKind.ROLE_STORE)
            .map(ProcessStatus::name)
            .toArray(String[]::new);
    String[] westServers = faults.listServers(Site.WEST);
    var disk = new Disk(deployment, "east-2");
    faults.kill("east-3");
    faults.kill(roleStoreMembers);
    faults.pause("east-2");
    disk.createBackup();
    faults.resume("east-2");
    writeHop(1);
    deployment.waitForStatus(
        "west had every write", status -> status.lagMillis() != null && status.lagMillis() == 0);

    // A running server of west would remember the later disk, and east-2 would not vote.
    faults.kill("east-1", "east-2");
    faults.kill(westServers);
    disk.restoreBackup();
    faults.start(roleStoreMembers);
  }
}
