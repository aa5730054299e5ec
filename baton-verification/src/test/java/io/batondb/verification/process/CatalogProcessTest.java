package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.Site;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.process.workload.ServerProbe;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes of the catalog that the Active cannot receive. */
class CatalogProcessTest extends ProcessTestBase {
  @Test
  @Tag("short-run")
  void isolatedActiveAnswersNothingOfATableThatWasDroppedAndCreatedAgain() throws Exception {
    var key = new RowKey("p0", 0);
    RecordingClient.create(deployment, Site.EAST, "writer").put(key);
    ServerProbe west =
        deployment.addResource(new ServerProbe(deployment, deployment.getServer("west-1")));
    // An election in the role store after the cut would outlast the leases of east.
    faults.kill("east-store");
    changeCatalog(west, new AdminRequest.CreateTable("other", RowKey.SCHEMA));
    ServerProbe east = connectToLeader(key);

    faults.isolate(Site.EAST);
    changeCatalog(west, new AdminRequest.DropTable(deployment.getTable().table().id()));
    changeCatalog(west, new AdminRequest.CreateTable(RowKey.TABLE, RowKey.SCHEMA));

    assertThat(east.readParcel(key).get()).isInstanceOf(Failure.class);
    assertThat(east.put(key, 1).response().get()).isInstanceOf(Failure.class);
  }

  /** Returns a probe of a server of east that has just answered a strong read of {@code key}. */
  private ServerProbe connectToLeader(RowKey key) throws Exception {
    var probe = new AtomicReference<ServerProbe>();
    int partition = key.getPartition(deployment.getTable().partitionCount());
    deployment.waitUntil(
        "the leader answered a read",
        () -> {
          ServerInfo leader = deployment.getServer(faults.findLeader(EAST, partition));
          probe.set(deployment.addResource(new ServerProbe(deployment, leader)));
          return probe.get().readParcel(key).join() instanceof ReadResponse;
        });
    return probe.get();
  }

  private void changeCatalog(ServerProbe server, AdminRequest.Change request) throws Exception {
    deployment.waitUntil(
        request + " had returned",
        () ->
            server.send(new AdminRequest.GetChangeVersion(false)).join()
                    instanceof AdminRequest.ChangeVersion base
                && server
                        .send(
                            new AdminRequest.GuardedChange(
                                request.toString().hashCode(), base.version(), request))
                        .join()
                    instanceof Catalog);
  }
}
