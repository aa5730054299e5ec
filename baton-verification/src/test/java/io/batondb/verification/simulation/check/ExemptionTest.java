package io.batondb.verification.simulation.check;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.verification.simulation.Simulation;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An exemption of a check applies only after the fault that justifies it. */
class ExemptionTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedPair pair = simulation.getPair();

  @Test
  void restartOfTheStandbyJustifiesNoEpoch() {
    restartCluster(WEST);

    assertThatThrownBy(this::beginEpoch).hasMessageStartingWith("P1");
  }

  @Test
  void restartOfTheActiveJustifiesOneEpoch() {
    restartCluster(EAST);
    beginEpoch();

    assertThatThrownBy(this::beginEpoch).hasMessageStartingWith("P1");
  }

  @Test
  void discardAfterAConfirmedRestartJustifiesNoReport() {
    var causes = new LossCauses(pair, _ -> 0);
    restartCluster(EAST);
    simulation.awaitResult(simulation.getOperator().startOffline());
    simulation.awaitResult(simulation.getOperator().startRejoin(true));
    long position = pair.getMaxPosition(0);
    var range = new LossReport.Range(0, position, 0, position, 0, false, null, null);
    var report = new LossReport(2, EAST, true, 0L, false, List.of(range), List.of(), List.of());

    assertThatThrownBy(() -> causes.requireCause(report, 0)).hasMessageStartingWith("P3");
  }

  private void restartCluster(String cluster) {
    pair.getServers(cluster).forEach(SimulatedServer::kill);
    pair.getServers(cluster).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void beginEpoch() {
    RoleRecord roles = pair.getRoles();
    var next =
        new RoleRecord(
            roles.pairId(),
            roles.pairName(),
            roles.version() + 1,
            roles.epoch() + 1,
            roles.roles(),
            null);
    pair.getRoleStore()
        .applyTransaction(List.of(Documents.put(Documents.ROLES, roles.version(), next)));
  }
}
