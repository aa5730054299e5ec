package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A link that catches up on a backlog, from a source with a small heap. */
final class LinkBacklogScenarioTest {
  private static final long HEAP_BYTES = 128 << 20;
  private static final int VALUE_BYTES = 48 << 10;

  private static LinkFixture createBacklog(int partitionCount, int rowCount) {
    var fixture = new LinkFixture(1, partitionCount, 4, NodeSettings.forHeap(HEAP_BYTES));
    fixture.createTargetTable();
    fixture.createLink();
    fixture.verifyTarget();
    fixture.setPaused(true);
    fixture.putRows(rowCount, VALUE_BYTES);
    return fixture;
  }

  @Test
  void unconfirmedRowsAreBoundedInSumAndStopNoOtherPartition() {
    LinkFixture fixture = createBacklog(16, 800);
    var sizesByBatch = new HashMap<List<Object>, Integer>();
    fixture
        .deployment
        .getNetwork()
        .dropMessages((_, message) -> {
          if (message instanceof Envelope(_, WriteRequest write) && isStalled(write)) {
            sizesByBatch.put(
                List.of(write.batch().producer(), write.batch().sequence()),
                write.batch().rows().length());
            return true;
          }
          return message instanceof Envelope(_, RelayRequest relay)
              && relay.request() instanceof WriteRequest hedge
              && isStalled(hedge);
        });

    fixture.setPaused(false);
    fixture.events.runFor(Duration.ofSeconds(5));

    assertThat(sizesByBatch.values().stream().mapToLong(Integer::longValue).sum())
        .isPositive()
        .isLessThanOrEqualTo(fixture.source.pair().getServers().size() * HEAP_BYTES / 16);
    fixture.events.runFor(Duration.ofSeconds(40));
    assertThat(fixture.readTargetValues().size()).isGreaterThan(150);
    fixture.putRows(800, 10);
    fixture.events.runFor(Duration.ofSeconds(2));
    assertThat(fixture.expectedValues).containsAllEntriesOf(fixture.readTargetValues());
  }

  /** Only the target's last partition confirms batches. */
  private static boolean isStalled(WriteRequest write) {
    return write.batch().producer().kind() == ProducerId.Kind.INBOUND && write.partition() < 3;
  }

  @Test
  void catchUpOverASlowNetworkIsNotStalled() {
    LinkFixture fixture = createBacklog(1, 128);
    fixture.deployment.getNetwork().limitBandwidth(fixture.selectLinkTraffic(), 200_000);

    fixture.setPaused(false);

    for (int sample = 0; sample < 20; sample++) {
      fixture.events.runFor(Duration.ofSeconds(1));
      PairStatus.LinkStatus status = fixture.getStatus();
      assertThat(status.errors()).as("%s", status).isEmpty();
    }
    fixture.verifyTarget();
  }
}
