package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;

class RequestTimeoutScenarioTest {
  @SeededTest
  void heldWriteIsNotAppliedAfterItsCallerHasGivenUp(long seed) {
    var simulation = new Simulation(seed);
    ClientWorkload shortTimeoutClient =
        simulation.getWorkloads().addClient(EAST, Duration.ofMillis(400));
    ClientWorkload longTimeoutClient =
        simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);
    RowKey key = RowKey.listKeys().getFirst();
    shortTimeoutClient.put(key);
    longTimeoutClient.put(key);
    simulation.runFor(Duration.ofSeconds(2));
    var appliedRows = new HashSet<String>();
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    CompletableFuture<RoleChange> switchover =
        simulation
            .getOperator()
            .startSwitchover(true, Scenario.LONG_TIMEOUT, Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    simulation
        .getPair()
        .addRowObserver((_, partition, row) -> appliedRows.add(partition + "/" + row.position()));

    Write expired = shortTimeoutClient.put(key);
    Write delayed = longTimeoutClient.put(key);
    simulation.runFor(Duration.ofMillis(600));
    cut.cancel();

    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(expired.getOutcome()).isNotEqualTo(Write.Outcome.ACKNOWLEDGED);
    Receipt receipt = delayed.getReceipt();
    assertThat(appliedRows).containsExactly(receipt.partition() + "/" + receipt.position());
  }
}
