package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int CAPACITY_PAGES = 32;

  private final ResponseBudget budget = new ResponseBudget((long) CAPACITY_PAGES * PAGE_BYTES);

  @Test
  void stalledConnectionsLeaveAShareForOthers() {
    assertThat(fillQueue(new RecordingConnection())).isEqualTo(CAPACITY_PAGES / 2);
    assertThat(fillQueue(new RecordingConnection())).isEqualTo(CAPACITY_PAGES / 4);
  }

  @Test
  void fullBudgetStillAdmitsSmallPages() {
    assertThat(IntStream.range(0, 100).map(_ -> fillQueue(new RecordingConnection())).sum())
        .isEqualTo(CAPACITY_PAGES / 2 * 3);
    assertThat(budget.tryReserve(new RecordingConnection(), 1000)).isTrue();
  }

  @Test
  void drainedAndClosedConnectionsReturnTheirShares() {
    var drained = new RecordingConnection();
    var closed = new RecordingConnection();
    fillQueue(drained);
    fillQueue(closed);
    drained.queuedBytes = 0;
    budget.removeConnection(closed);
    assertThat(fillQueue(new RecordingConnection())).isEqualTo(CAPACITY_PAGES / 2);
  }

  /** Returns how many pages were admitted before the first refusal. */
  private int fillQueue(RecordingConnection connection) {
    while (budget.tryReserve(connection, PAGE_BYTES)) {
      connection.queuedBytes += PAGE_BYTES;
    }
    return (int) (connection.queuedBytes / PAGE_BYTES);
  }
}
