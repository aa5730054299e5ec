package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.producer.Router;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deadline in the agreed time, which a CQL port gives its writes. */
final class WriteDeadlineScenarioTest {
  private static final String TABLE = "timed";
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process =
      simulation.getDeployment().addClientMachine("port", "east").startProcess();
  private final Router router = simulation.getPair().startRouter(process, null);
  private final ClientCore client = new ClientCore(router, Simulation.PROGRESS_TIMEOUT);

  WriteDeadlineScenarioTest() {
    simulation.awaitResult(client.createTable(TABLE, RowKey.SCHEMA));
    simulation.awaitResult(client.put(TABLE, createRow("first")));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private static Map<String, Object> createRow(String value) {
    return Map.of("parcel", "p", "hop", 0L, "value", value);
  }

  /** All servers are paused together, so the leader resumes as the leader. */
  @ParameterizedTest(name = "pauseMillis={0}")
  @ValueSource(ints = {150, 1000, 8000})
  void writeThatOutwaitsAPausedLeaderIsNotApplied(int pauseMillis) {
    router.enforceWriteDeadlines(() -> process.getWallMicros() / 1000);
    List<Scheduler.Cancellable> pauses =
        simulation.getPair().getServers("east").stream()
            .map(server -> Objects.requireNonNull(server.getMachine().findProcess()).pause())
            .toList();
    var abandoned =
        client.withDeadline(router.computeDeadline(TIMEOUT)).put(TABLE, createRow("abandoned"));
    simulation.runFor(Duration.ofMillis(pauseMillis));
    assertThat(abandoned).isCompletedExceptionally();

    pauses.forEach(Scheduler.Cancellable::cancel);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(readValue()).isEqualTo("first");
  }

  @Test
  void refusalNamesATimeThatIsBehind() {
    router.enforceWriteDeadlines(() -> process.getWallMicros() / 1000 - 5000);

    var refused =
        client.withDeadline(router.computeDeadline(TIMEOUT)).put(TABLE, createRow("refused"));

    assertThatThrownBy(() -> simulation.awaitResult(refused))
        .hasMessageContaining("the time of the server that took it is behind");
    assertThat(readValue()).isEqualTo("first");
  }

  private Object readValue() {
    return simulation
        .awaitResult(client.get(TABLE, Map.of("parcel", "p", "hop", 0L), ReadOptions.STRONG))
        .orElseThrow()
        .get("value");
  }
}
