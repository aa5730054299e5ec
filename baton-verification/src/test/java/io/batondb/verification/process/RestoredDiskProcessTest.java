package io.batondb.verification.process;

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
    var client = RecordingClient.create(deployment, Site.EAST, "writer");
    var keys = RowKey.listKeysByPartition(deployment.getTable().partitionCount());
    keys.forEach(client::put);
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
    var lostKeys = keys.stream().map(key -> new RowKey(key.parcel(), 1)).toList();
    lostKeys.forEach(client::put);
    deployment.waitForStatus(
        "west had every write", status -> status.lagMillis() != null && status.lagMillis() == 0);

    // A running server of west would remember the later disk, and east-2 would not vote.
    faults.kill("east-1", "east-2");
    faults.kill(westServers);
    disk.restoreBackup();
    faults.start(roleStoreMembers);
    faults.start(westServers);
    faults.findLeader(WEST, 0);
    faults.start("east-2", "east-3");

    deployment.waitForStatus(
        "east had reported its repair", status -> status.epoch() > 1 && status.writable());
    keys.forEach(client::put);
    faults.start("east-1");
    deployment.waitUntilHealthy();
    switchOver(WEST);
    new Audit(deployment).verify();
  }
}
