package io.batondb.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.common.Responder;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  private final ReadBudget budget = new ReadBudget(16 * MEBIBYTE);
  private final Responder responder = new Responder(_ -> {}, () -> null);

  @Test
  void largeReadsAreBoundedInSumAndLeaveRoomForSmallOnes() {
    List<Responder> reads =
        Stream.generate(() -> budget.reserveRead(MEBIBYTE, responder)).limit(12).toList();
    assertThatThrownBy(() -> budget.reserveRead(MEBIBYTE, responder))
        .hasMessageContaining("capacityBytes=");
    assertThat(budget.reserveRead(100, responder)).isNotNull();
    reads.getFirst().respond(new Ping());
    assertThat(budget.reserveRead(MEBIBYTE, responder)).isNotNull();
  }

  @Test
  void backlogOfScansRefusesScansButNotLookups() {
    ReadBudget.StoreQueue scans = budget.getQueue(RowRange.ALL);
    List<ReadBudget.QueuedRead> reads =
        Stream.generate(() -> scans.addRead(0)).limit(ReadBudget.MAX_DELAYED_COUNT).toList();
    long laterNanos = Duration.ofSeconds(2).toNanos();
    assertThatThrownBy(() -> scans.addRead(laterNanos)).hasMessageContaining("behind");
    assertThat(budget.getQueue(RowRange.forKey(new byte[2])).addRead(laterNanos)).isNotNull();
    scans.removeRead(reads.get(reads.size() / 2));
    assertThat(scans.addRead(laterNanos)).isNotIn(reads);
    assertThatThrownBy(() -> scans.addRead(2 * laterNanos))
        .hasMessageContaining("readCount=" + ReadBudget.MAX_DELAYED_COUNT);
  }
}
