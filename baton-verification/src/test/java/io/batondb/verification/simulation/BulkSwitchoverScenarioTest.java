package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Loads and inbound links during the pause of a switchover. All times are virtual. */
class BulkSwitchoverScenarioTest {
  @SeededTest
  void targetGetsOnlyProbesWhileItHoldsTheWritesOfApplications(long seed) {
    var events = new EventQueue(seed);
    var simulation = new Simulation(events, DeploymentSettings.DEFAULT);
    Scenario.startLoad(simulation);
    var requestsBySource = new HashMap<Machine, List<ProducerId.Kind>>();
    var heldTimes = new ArrayList<Long>();
    simulation
        .getNetwork()
        .addObserver((source, destination, message) -> {
          if (destination.getSite().equals(WEST)
              && message instanceof Envelope(_, WriteRequest write)) {
            long nowNanos = events.getNanoTime();
            if (heldTimes.isEmpty()) {
              heldTimes.add(nowNanos);
            }
            ProducerId.Kind kind = write.batch().producer().kind();
            if (kind.isBulk()
                && nowNanos - heldTimes.getFirst() < Duration.ofMillis(500).toNanos()) {
              requestsBySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(kind);
            }
          }
        });

    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(heldTimes).isNotEmpty();
    assertThat(requestsBySource.values()).allSatisfy(kinds -> assertThat(kinds).hasSizeLessThan(2));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }
}
