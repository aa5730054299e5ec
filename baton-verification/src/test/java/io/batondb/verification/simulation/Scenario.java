package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.Workload;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The steps that the scripted scenarios share. */
final class Scenario {
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(3);
  static final Duration REQUEST_INTERVAL = Duration.ofMillis(60);
  private static final int SEED_COUNT = 3;

  /** Runs a test once with each of a few seeds. */
  @Target(ElementType.METHOD)
  @Retention(RetentionPolicy.RUNTIME)
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.batondb.verification.simulation.Scenario#generateSeeds")
  @interface SeededTest {}

  private Scenario() {}

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(
        1, Long.getLong("batondb.simulation.scenarioSeedCount", SEED_COUNT));
  }

  /** Starts workloads on every path, lets them run for two seconds, and returns their loader. */
  static LoadWorkload startLoad(Simulation simulation) {
    LoadWorkload loader = simulation.getWorkloads().startAllPaths(LONG_TIMEOUT, REQUEST_INTERVAL);
    simulation.runFor(Duration.ofSeconds(2));
    return loader;
  }

  static RoleChange runSwitchover(Simulation simulation, boolean immediate, Duration maxPause) {
    return simulation.awaitResult(
        simulation.getOperator().startSwitchover(immediate, maxPause, LONG_TIMEOUT), LONG_TIMEOUT);
  }

  /** Runs a switchover with catch-up, which must complete. */
  static RoleChange completeSwitchover(Simulation simulation) {
    RoleChange change = runSwitchover(simulation, false, Duration.ofSeconds(10));
    assertThat(change.outcome()).as("%s", change).isEqualTo(RoleChange.Outcome.COMPLETED);
    return change;
  }

  static PathFilter selectStreamLane(Simulation simulation) {
    return simulation.getDeployment().selectReplicationLink().restrictToLane(Lane.STREAM);
  }

  /** Writes to every partition through a new client, and returns the receipts. */
  static List<Receipt> writeToEveryPartition(Simulation simulation) {
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    List<Write> writes =
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(client::put)
            .toList();
    simulation.runUntil("the writes were acknowledged", client::isIdle);
    return writes.stream().map(Write::getReceipt).toList();
  }

  static long countAcknowledgedWrites(Simulation simulation, WritePath path) {
    return simulation.getHistory().getWrites().stream()
        .filter(write ->
            write.getWriter().getPath() == path && write.getOutcome() == Write.Outcome.ACKNOWLEDGED)
        .count();
  }

  static void assertNoApplicationErrors(Simulation simulation) {
    assertThat(simulation.getWorkloads().getAll()).flatMap(Workload::getFailures).isEmpty();
  }
}
