package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.RetiredLoads;
import io.batondb.core.control.port.RoleStore;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The role store keeps a bounded number of documents, however long the pair has run. */
class PruningScenarioTest {
  private static final int TABLE_ID = 1;

  private final Simulation simulation = new Simulation(1);

  private boolean isStored(String path) {
    return simulation.getPair().getRoleStore().getDocument(path).version() > 0;
  }

  /** Returns the load's record, or the message of the refusal. */
  private Object requestLoad(Router router, AdminRequest request) {
    var result = new CompletableFuture<Object>();
    router
        .getScheduler()
        .execute(() ->
            router.call(
                Destination.ANY_SERVER,
                request,
                AdminRequest.LoadResponse.class,
                Router.NO_DEADLINE,
                response -> result.complete(response.load()),
                refusal -> result.complete(refusal.getMessage())));
    return simulation.awaitResult(result);
  }

  @Test
  void loadsThatEndedFirstAreRetiredAndNeverOpenAgain() {
    Scenario.startLoad(simulation);
    Router router =
        simulation
            .getPair()
            .startRouter(simulation.getNetwork().addMachine("rerun", "east").startProcess(), null);
    var slowLoad = (LoadRecord) requestLoad(router, new AdminRequest.OpenLoad(TABLE_ID, "slow", 1));
    simulation.runFor(Duration.ofSeconds(1));
    Object completed = requestLoad(router, new AdminRequest.CompleteLoad(TABLE_ID, "slow", 0));
    List<String> loadIds =
        IntStream.range(0, Limits.RETAINED_ENDED_LOAD_COUNT + 500)
            .mapToObj("nightly-%05d"::formatted)
            .toList();
    for (String loadId : loadIds) {
      var load = new LoadRecord(TABLE_ID, loadId, 1, slowLoad.openedAtMillis() + 1).complete(0);
      simulation
          .getPair()
          .getRoleStore()
          .applyTransaction(
              List.of(Documents.put(Documents.getLoadPath(TABLE_ID, loadId), 0, load)));
    }

    var instability = simulation.getPair().getRoleStore().destabilize();
    simulation.runUntil(
        "the excess was retired",
        () -> !isStored(Documents.getLoadPath(TABLE_ID, loadIds.get(500))));
    instability.cancel();

    for (int index = 0; index <= 500; index += 50) {
      assertThat(isStored(Documents.getLoadPath(TABLE_ID, loadIds.get(index)))).isFalse();
      assertThat(requestLoad(router, new AdminRequest.OpenLoad(TABLE_ID, loadIds.get(index), 2)))
          .asString()
          .contains("was retired", "use another id");
    }
    assertThat(isStored(Documents.getLoadPath(TABLE_ID, loadIds.get(600)))).isTrue();
    assertThat(requestLoad(router, new AdminRequest.OpenLoad(TABLE_ID, "slow", 2)))
        .isEqualTo(completed);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** See journal/retired-load-reopens-after-restore.md. */
  @Test
  void retiredLoadDoesNotOpenAfterARestoreOfTheRoleStore() {
    Scenario.writeToEveryPartition(simulation);
    SimulatedPair pair = simulation.getPair();
    Router router =
        pair.startRouter(simulation.getNetwork().addMachine("rerun", "east").startProcess(), null);
    ProducerId producer = ProducerId.forLoad(TABLE_ID, "retired");
    String path = RetiredLoads.getPath(producer);
    pair.getRoleStore()
        .applyTransaction(List.of(Documents.put(path, 0, RetiredLoads.EMPTY.withLoad(producer))));
    var request = new AdminRequest.OpenLoad(TABLE_ID, "retired", 1);
    assertThat(requestLoad(router, request)).asString().contains("was retired");

    // A restore writes only the documents that some server has a copy of.
    if (pair.getServers().stream()
        .flatMap(server -> server.findNode().listDocuments().stream())
        .noneMatch(document -> document.path().equals(path))) {
      pair.getRoleStore().applyTransaction(List.of(new RoleStore.Delete(path, 1)));
    }

    assertThat(requestLoad(router, request))
        .asString()
        .as("the response after the restore")
        .contains("was retired");
  }

  @Test
  void oldRoleChangesAndRecordsOfRemovedServersAreDeleted() {
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedServer removed = simulation.getPair().getServers("east").getLast();
    simulation.awaitResult(simulation.getOperator().addServer("east"));
    simulation.awaitResult(simulation.getOperator().drainServer(removed.toString()));
    simulation.runFor(Duration.ofSeconds(30));
    simulation.awaitResult(simulation.getOperator().removeServer(removed.toString()));
    List<String> paths =
        IntStream.range(0, Limits.RETAINED_ROLE_CHANGE_COUNT + 30)
            .mapToObj(_ ->
                Documents.getHistoryPath(Scenario.completeSwitchover(simulation).request().id()))
            .toList();
    simulation.runFor(Duration.ofMinutes(3));

    assertThat(paths.subList(0, 10)).noneMatch(this::isStored);
    assertThat(paths.subList(30, paths.size())).allMatch(this::isStored);
    assertThat(isStored(Documents.getServerPath(removed.getInfo().id()))).isFalse();
    assertThat(simulation.getPair().getTopology().servers())
        .allMatch(server -> isStored(Documents.getServerPath(server.id())));
  }
}
