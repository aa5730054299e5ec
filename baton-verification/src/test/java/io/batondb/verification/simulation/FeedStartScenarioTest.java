package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ChangeOptions;
import io.batondb.client.ClientCore;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.workload.ChangeConsumer;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The start of a change feed that is added while all clocks are ahead. */
final class FeedStartScenarioTest {
  private static final String TABLE = "followed";

  private final Simulation simulation = new Simulation(1);
  private final Router router =
      simulation
          .getPair()
          .startRouter(
              simulation.getDeployment().addClientMachine("consumer", "office").startProcess(),
              null);

  private final ClientCore client = new ClientCore(router, Simulation.PROGRESS_TIMEOUT);

  private void addFeedUnderFastClocks() {
    simulation.awaitResult(client.createTable(TABLE, RowKey.SCHEMA));
    setClockOffsets(Duration.ofHours(1));
    simulation.runFor(Duration.ofSeconds(30));
    simulation.awaitResult(client.setChangeRetention(TABLE, Duration.ofDays(1)));
    setClockOffsets(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(30));
    for (int index = 0; index < simulation.getPair().getPartitionCount(); index++) {
      int partition = index;
      simulation.runUntil("the repair had begun", () -> requestRepair(partition));
      simulation.runUntil("the repair had ended", () -> !requestRepair(partition));
    }
  }

  @Test
  void unchangedRetentionReplacesOnlyAStartInTheFuture() {
    addFeedUnderFastClocks();
    long nowMillis = Machine.getTrueMicros(simulation.getDeployment().getEvents()) / 1000;

    Table repaired = simulation.awaitResult(client.setChangeRetention(TABLE, Duration.ofDays(1)));

    // At the wrong time, a log must still reach back to before the changes since the repair.
    assertThat(repaired.computeOldestChangeMillis(nowMillis + Duration.ofHours(2).toMillis()))
        .isLessThan(nowMillis);
    assertThat(simulation.awaitResult(client.setChangeRetention(TABLE, Duration.ofDays(1))))
        .isEqualTo(repaired);
  }

  @Test
  void feedThatIsAddedUnderFastClocksReturnsLaterChangesOrAnError() {
    addFeedUnderFastClocks();
    simulation.awaitResult(client.put(TABLE, Map.of("parcel", "p", "hop", 0L, "value", "v")));
    simulation.runFor(Duration.ofSeconds(3));

    var consumer =
        new ChangeConsumer(
            simulation.getDeployment().getEvents(), router, client, TABLE, ChangeOptions.DEFAULT);
    simulation.awaitResult(consumer.catchUp());

    if (consumer.findFailure() == null) {
      assertThat(consumer.getChanges()).as("the changes after the repair").hasSize(1);
    } else {
      assertThat(consumer.findFailure()).hasMessageContaining("is a time repair");
    }
  }

  private boolean requestRepair(int partition) {
    var response = new CompletableFuture<TimeRepairRequest.Response>();
    router.call(
        Destination.OWNER_LEADER,
        new TimeRepairRequest(partition),
        TimeRepairRequest.Response.class,
        router.computeDeadline(Scenario.LONG_TIMEOUT),
        response::complete,
        response::completeExceptionally);
    return simulation.awaitResult(response).repairing();
  }

  private void setClockOffsets(Duration offset) {
    simulation.getPair().getServers().forEach(server -> server.getMachine().setClockOffset(offset));
    simulation.getPair().getRoleStore().getMachine().setClockOffset(offset);
  }
}
