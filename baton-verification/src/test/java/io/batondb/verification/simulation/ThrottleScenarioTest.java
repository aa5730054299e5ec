package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.THIRD;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Loads and inbound links yield to applications while the Active's flushes are behind. Every test
 * also runs the checks of {@link Simulation}.
 */
class ThrottleScenarioTest {
  /** The time in which each write of the application must be acknowledged. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(40);

  private static final Duration HOLD_DURATION = Duration.ofSeconds(10);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(10);
  private static final int CHUNK_COUNT = 60;

  @SeededTest
  void heldLoadAndLinkCompleteBesideAppWritesOnceTheFlushesCatchUp(long seed) {
    var fixture = new Fixture(seed);
    fixture.holdLoadAndLink();

    fixture.flushBacklogs.forEach(Scheduler.Cancellable::cancel);
    fixture.writeAppRows(COMPLETION_TIMEOUT);

    fixture.verifyCompletion();
  }

  @SeededTest
  void heldLoadAndLinkCompleteDespiteTheFlushesOnceAppWritesStop(long seed) {
    var fixture = new Fixture(seed);
    fixture.holdLoadAndLink();

    fixture.simulation.runFor(COMPLETION_TIMEOUT);

    fixture.verifyCompletion();
  }

  /** A pair in which every server of the Active is backlogged. */
  private static final class Fixture {
    final Simulation simulation;
    final List<Scheduler.Cancellable> flushBacklogs;
    final ClientWorkload application;
    final LoadWorkload loader;

    /** One key of each partition. */
    final List<RowKey> appKeys;

    /** The machines that have been sent OVERLOADED. */
    final Set<Machine> refusedMachines = new HashSet<>();

    Fixture(long seed) {
      simulation = new Simulation(seed);
      application = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);
      loader = simulation.getWorkloads().addLoader(EAST);
      appKeys = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount());
      appKeys.forEach(application::put);
      simulation.runUntil("the application had connected", application::isIdle);
      simulation.runFor(Duration.ofSeconds(5));
      flushBacklogs =
          simulation.getPair().getServers(EAST).stream()
              .map(server -> server.getDisk().addFlushBacklog())
              .toList();
      simulation
          .getNetwork()
          .addObserver((_, destination, message) -> {
            if (message instanceof Envelope(_, Failure failure)
                && failure.code() == ErrorCode.OVERLOADED) {
              refusedMachines.add(destination);
            }
          });
    }

    /**
     * Starts a load and writes to the link's source, and requires that both are throttled but
     * progress.
     */
    void holdLoadAndLink() {
      writeAppRows(WRITE_INTERVAL);
      loader.startLoad(CHUNK_COUNT);
      ClientWorkload source = simulation.getWorkloads().addInboundClient(Scenario.LONG_TIMEOUT);
      List<Write> sourceWrites = RowKey.listKeys().stream().map(source::put).toList();

      writeAppRows(HOLD_DURATION);

      assertThat(sourceWrites)
          .extracting(Write::getOutcome)
          .containsOnly(Write.Outcome.ACKNOWLEDGED);
      assertThat(Convergence.exportValues(simulation.getPair(), EAST).values())
          .anyMatch(value -> value.startsWith("inbound"));
      assertThat((int) loader.getCommittedChunkCount()).isBetween(1, CHUNK_COUNT / 2);
      assertThat(refusedMachines)
          .contains(loader.getMachine())
          .anyMatch(Deployment.selectSite(THIRD));
    }

    /**
     * Writes to every partition once per {@link #WRITE_INTERVAL}, and requires no write to wait.
     */
    void writeAppRows(Duration duration) {
      for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
        List<Write> writes = appKeys.stream().map(application::put).toList();
        simulation.runFor(WRITE_INTERVAL);
        assertThat(writes).extracting(Write::getOutcome).containsOnly(Write.Outcome.ACKNOWLEDGED);
      }
      assertThat(refusedMachines).doesNotContain(application.getMachine());
    }

    /** Requires that the load and the link have completed already, and runs the final checks. */
    void verifyCompletion() {
      assertThat(loader.isIdle()).as("the load has completed").isTrue();
      assertThat(loader.getCommittedChunkCount()).isEqualTo(CHUNK_COUNT);
      assertThat(simulation.hasInboundLinkCaughtUp()).as("the link has caught up").isTrue();
      simulation.finishAndVerify();
      Scenario.assertNoApplicationErrors(simulation);
    }
  }
}
