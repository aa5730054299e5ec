package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Acknowledgements of the old Active that the application has not received before a failover. */
class FailoverReceiptTest {
  private ClientFixture fixture = ClientFixture.createConnected(1, null);

  @Test
  void acknowledgementBehindAnUnansweredWriteDoesNotReverseTheOrder() {
    fixture.pair.getServer(1).droppedResponseCount = 1;
    CompletableFuture<Receipt> first = fixture.putValue(1);
    CompletableFuture<Receipt> second = fixture.putValue(2);
    fixture.scheduler.runFor(Duration.ofMillis(3));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L);

    fixture.pair.failOver(0);

    assertThat(fixture.awaitResult(first).epoch()).isEqualTo(2);
    assertThat(fixture.awaitResult(second).epoch()).isEqualTo(2);
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L);
  }

  @Test
  void lateAcknowledgementOfALostWriteIsNoReceipt() {
    CompletableFuture<Receipt> write = putWithLateAcknowledgement(0);

    assertThat(fixture.awaitResult(write).epoch()).isEqualTo(2);
    assertThat(fixture.getStoredValues(0)).containsExactly(1L);
  }

  @Test
  void survivingWriteKeepsItsReceipt() {
    CompletableFuture<Receipt> write = putWithLateAcknowledgement();

    assertThat(fixture.awaitResult(write)).isEqualTo(new Receipt(1, 0, 1, 1));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L);
  }

  /** East's response arrives after the new role record, and before west's response. */
  private CompletableFuture<Receipt> putWithLateAcknowledgement(Integer... lostPartitions) {
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.pair.getServer(1).oneWayDelay = Duration.ofMillis(60);
    fixture.scheduler.runFor(Duration.ofMillis(2));
    fixture.pair.failOver(lostPartitions);
    return write;
  }

  @Test
  void putAllThatSpansAFailoverReturnsNoLostReceipt() {
    fixture = ClientFixture.createConnected(3, null);
    fixture.pair.getServer(3).setPaused(true);
    CompletableFuture<List<WriteResult>> call =
        fixture.core.putAll(
            FakePair.TABLE,
            IntStream.range(0, 30)
                .mapToObj(index -> ClientFixture.createRow("p" + index, 1, index))
                .toList());
    fixture.scheduler.runFor(Duration.ofMillis(5));
    List<Long> lostValues = fixture.getStoredValues(1);
    assertThat(lostValues).isNotEmpty();
    assertThat(fixture.getStoredValues(0)).isNotEmpty();

    fixture.pair.failOver(1);

    List<WriteResult> results = fixture.awaitResult(call);
    for (int index = 0; index < results.size(); index++) {
      if (lostValues.contains((long) index)) {
        assertThat(results.get(index).receipt()).isNull();
        assertThat(results.get(index).error().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      } else {
        assertThat(results.get(index).receipt()).isNotNull();
      }
    }
  }
}
