package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.node.Node;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers' defence against a role store that forgets or invents a document. */
class RoleStoreConflictScenarioTest {
  private static final Duration LEASE_EXPIRY = Duration.ofSeconds(8);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedPair pair = simulation.getPair();
  private final SimulatedRoleStore store = pair.getRoleStore();

  @Test
  void forgottenFailoverDoesNotReviveTheOldActive() {
    RoleStore.Document beforeFailover = store.getDocument(Documents.ROLES);
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    Scenario.completeFailover(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    RoleStore.Document afterFailover = store.getDocument(Documents.ROLES);
    simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());

    store.corruptDocument(beforeFailover);
    simulation.runFor(Duration.ofSeconds(1));
    pair.getServers(EAST).forEach(SimulatedServer::start);

    for (int step = 0; step < 200; step++) {
      simulation.runFor(Duration.ofMillis(50));
      assertThat(listActiveClusters()).containsExactly(WEST);
    }
    assertThat(listProblemKinds()).contains("ROLE_STORE_CONFLICT");
    store.corruptDocument(afterFailover);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(listProblemKinds()).doesNotContain("ROLE_STORE_CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordThatDiffersAtTheSameVersionGivesNoLease(boolean reachesStore) {
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    if (!reachesStore) {
      List<Machine> machines =
          pair.getServers(EAST).stream().map(SimulatedServer::getMachine).toList();
      simulation
          .getNetwork()
          .block(PathFilter.between(machines::contains, store.getMachine()::equals));
    }
    RoleRecord roles = pair.getRoles();
    RoleRecord other =
        roles.withGrantors(roles.grantors().reversed()).withVersions(roles.version(), 0);

    store.corruptDocument(
        new RoleStore.Document(Documents.ROLES, roles.version(), Json.encode(other)));
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(LEASE_EXPIRY);

    assertThat(pair.getServers(EAST)).allMatch(server -> server.getLeaseRemainingNanos() == 0);
    assertThat(pair.getServers(WEST)).allMatch(server -> server.getLeaseRemainingNanos() > 0);
    assertThat(listProblemKinds()).contains("ROLE_RECORD_CONFLICT");
  }

  @Test
  void olderCatalogIsReportedAndNotChanged() {
    RoleStore.Document older = store.getDocument(Documents.CATALOG);
    simulation.awaitResult(simulation.getOperator().createTable("forgotten", RowKey.SCHEMA));

    store.corruptDocument(older);
    var _ = simulation.getOperator().createTable("reuses_id", RowKey.SCHEMA);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(store.getDocument(Documents.CATALOG).version()).isEqualTo(older.version());
    assertThat(listProblemKinds()).contains("ROLE_STORE_CONFLICT");
  }

  @Test
  void storeWithoutARoleRecordTakesNoPolicy() {
    store.corruptDocument(new RoleStore.Document(Documents.ROLES, 0, new byte[0]));

    var change = simulation.getOperator().setFailoverPolicy(FailoverPolicy.MANUAL);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(change).isNotDone();
    assertThat(store.getDocument(Documents.FAILOVER_POLICY).version()).isZero();
  }

  @Test
  void storeWithoutARoleRecordIsReadyForNoRoleChange() {
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(Scenario.getStatus(simulation).readiness().failover())
        .isEqualTo(Readiness.Verdict.READY);

    store.corruptDocument(new RoleStore.Document(Documents.ROLES, 0, new byte[0]));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(Scenario.getStatus(simulation).readiness())
        .extracting(Readiness::switchover, Readiness::failover)
        .containsExactly(Readiness.Verdict.BLOCKED, Readiness.Verdict.AT_RISK);
  }

  @Test
  void recordOfAnEarlierRunDoesNotStopTheServer() {
    SimulatedServer server = pair.getServers(EAST).getFirst();
    RoleStore.Document earlier = store.getDocument(Documents.getServerPath(server.getInfo().id()));
    server.kill();
    server.start();
    simulation.runUntil("the server was ready", server::isReady);
    Node node = server.findNode();

    store.corruptDocument(earlier);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(server.findNode()).isSameAs(node);
  }

  private List<String> listActiveClusters() {
    return pair.getServers().stream()
        .filter(server -> Stream.ofNullable(server.findNode()).anyMatch(Node::isActive))
        .map(server -> server.getInfo().cluster())
        .distinct()
        .toList();
  }

  private List<String> listProblemKinds() {
    return Scenario.getStatus(simulation).problems().stream()
        .map(problem -> problem.kind().name())
        .toList();
  }
}
