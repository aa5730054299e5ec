package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The partitions of a server with a small heap export and rewind their lost tails in turn. */
final class LostRangeMemoryScenarioTest extends ReplayFixture {
  private static final int PARTITION_COUNT = 4;
  private static final int ROW_COUNT = 64;
  private static final Duration SITE_DELAY = Duration.ofMillis(35);

  private final List<Request> exportRequests = new ArrayList<>();
  private final List<Request> rewindRequests = new ArrayList<>();

  private record Request(int partition, long sentAtNanos) {}

  @SeededTest
  void onePartitionAtATimeHoldsLostRows(long seed) {
    var events = new EventQueue(seed);
    createTable(
        new Simulation(
            events,
            new DeploymentSettings(
                1, PARTITION_COUNT, 1, 1, SITE_DELAY, 4 << 20, NodeSettings.forHeap(256 << 20))));
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, WriteRequest write)
              && LostRow.isExportTable(write.batch().tableId())) {
            exportRequests.add(new Request(write.partition(), events.getNanoTime()));
          } else if (message instanceof Envelope(_, LookupRequest lookup)) {
            rewindRequests.add(new Request(lookup.partition(), events.getNanoTime()));
          }
        });

    LossReport report =
        loseWrites(() ->
            IntStream.range(0, ROW_COUNT)
                .forEach(
                    key -> simulation.awaitResult(client.writeRow(new Mutation(key, "lost")))));
    Scenario.completeRejoin(simulation, false);

    assertThat(report.lostRowCount()).isEqualTo(ROW_COUNT);
    assertNoOverlap(exportRequests);
    assertNoOverlap(rewindRequests);
  }

  /** A partition holds its rows for at least the round trip after each request. */
  private static void assertNoOverlap(List<Request> requests) {
    assertThat(requests.stream().map(Request::partition).distinct()).hasSize(PARTITION_COUNT);
    for (int index = 1; index < requests.size(); index++) {
      Request previous = requests.get(index - 1);
      Request next = requests.get(index);
      if (next.partition() != previous.partition()) {
        assertThat(Duration.ofNanos(next.sentAtNanos() - previous.sentAtNanos()))
            .as("the time from %s to %s", previous, next)
            .isGreaterThan(SITE_DELAY);
      }
    }
  }
}
