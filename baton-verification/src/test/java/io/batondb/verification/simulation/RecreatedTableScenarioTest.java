package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A client that has received nothing while its table was created again with another key type. */
final class RecreatedTableScenarioTest {
  private static final String TABLE = "staging";
  private static final Map<String, Long> KEY = Map.of("id", 1L);

  private final Simulation simulation = new Simulation(1);

  private int createTable(ColumnType keyType) {
    var schema = new TableSchema(List.of(new Column("id", keyType)), "id", List.of());
    return simulation
        .awaitResult(simulation.getOperator().createTable(TABLE, schema))
        .getTable(TABLE)
        .id();
  }

  /** Returns the failure of {@code call}, which starts before the client has the new catalog. */
  private @Nullable Throwable callWithOldSchema(Function<ClientCore, CompletableFuture<?>> call) {
    int tableId = createTable(ColumnType.TEXT);
    var process =
        simulation.getDeployment().addClientMachine("application", "depot").startProcess();
    var client =
        new ClientCore(simulation.getPair().startRouter(process, null), Scenario.LONG_TIMEOUT);
    simulation.awaitResult(client.put(TABLE, Map.of("id", "text")));
    var stall =
        simulation.getNetwork().block(PathFilter.fromTo(_ -> true, Deployment.selectSite("depot")));
    simulation.awaitResult(simulation.getOperator().dropTable(tableId));
    createTable(ColumnType.BIGINT);
    CompletableFuture<Throwable> failure = call.apply(client).handle((_, cause) -> cause);
    simulation.runFor(Duration.ofMillis(500));
    stall.cancel();
    return simulation.awaitResult(failure);
  }

  @Test
  void readUsesTheNewSchema() {
    assertThat(callWithOldSchema(client -> client.get(TABLE, KEY, ReadOptions.STRONG))).isNull();
  }

  @Test
  void writeUsesTheNewSchema() {
    assertThat(callWithOldSchema(client -> client.put(TABLE, KEY)))
        .as("the failure of a valid row")
        .isNull();
  }
}
