package io.batondb.core.partition.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.Responder;
import io.batondb.core.node.ServerFixture;
import io.batondb.core.partition.admission.HeldWrites.Write;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldWritesTest {
  private static final int TIMEOUT_MILLIS = 30_000;

  private final ServerFixture server = new ServerFixture();
  private final HeldWrites heldWrites = new HeldWrites(server.shardContext);

  private Write createWrite(int producerNumber, long sequence, int ageMillis) {
    var producer = new ProducerId(ProducerId.Kind.CLIENT, 1, producerNumber);
    var batch = new Batch(producer, sequence - 1, sequence, 0, 1, RowBlock.EMPTY);
    return new Write(
        new WriteRequest(0, 2, 1, batch, TIMEOUT_MILLIS - ageMillis),
        new Responder(_ -> {}, () -> null),
        0,
        server.scheduler.getNanoTime());
  }

  /** Returns writes of different producers, the oldest first and {@code gapMillis} apart. */
  private List<Write> createBacklog(int writeCount, int gapMillis) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> createWrite(index, 1, (writeCount - index) * gapMillis))
        .toList();
  }

  private void holdAndRelease(List<Write> writes) {
    assertThat(writes).allMatch(heldWrites::tryHold);
    heldWrites.releaseAll();
  }

  private List<Write> takeSlice(Predicate<Write> isApplied) {
    var slice = new ArrayList<Write>();
    heldWrites.takeSlice(isApplied, slice::add);
    return slice;
  }

  @Test
  void oldestWritesGetASliceOfTheirOwnWhateverTheirOrderOfArrival() {
    List<Write> backlog = createBacklog(200, 2);
    var arrivals = new ArrayList<>(backlog);
    Collections.shuffle(arrivals, new Random(1));
    holdAndRelease(arrivals);

    assertThat(takeSlice(_ -> false)).isEqualTo(backlog.subList(0, 24));
    assertThat(Duration.ofNanos(heldWrites.getSliceDelayNanos())).hasMillis(16);
    server.scheduler.advanceTime(Duration.ofMillis(20));
    assertThat(takeSlice(_ -> false)).isEqualTo(backlog.subList(24, 100));
    assertThat(Duration.ofNanos(heldWrites.getSliceDelayNanos())).hasMillis(12);
    assertThat(takeSlice(_ -> false)).isEqualTo(backlog.subList(100, 200));
  }

  @Test
  void writeOvertakesNoEarlierWriteOfItsProducer() {
    Write first = createWrite(1, 1, 10);
    Write other = createWrite(2, 1, 5);
    Write secondWithShortTimeout = createWrite(1, 2, 20_000);
    holdAndRelease(List.of(first, other, secondWithShortTimeout));
    assertThat(takeSlice(_ -> false)).containsExactly(first, secondWithShortTimeout, other);
  }

  @Test
  void writesOfEqualAgeWaitForNoSlice() {
    holdAndRelease(createBacklog(200, 0));
    takeSlice(_ -> false);
    assertThat(heldWrites.getSliceDelayNanos()).isZero();
  }

  @Test
  void smallBacklogWaitsForNoSlice() {
    holdAndRelease(createBacklog(40, 10));
    takeSlice(_ -> false);
    assertThat(heldWrites.getSliceDelayNanos()).isZero();
  }

  @Test
  void appliedWritesComeLast() {
    List<Write> backlog = createBacklog(100, 2);
    List<Write> applied = backlog.subList(0, 30);
    holdAndRelease(backlog);

    assertThat(takeSlice(applied::contains)).isEqualTo(backlog.subList(30, 42));
    takeSlice(applied::contains);
    assertThat(takeSlice(applied::contains)).hasSize(50).endsWith(applied.toArray(Write[]::new));
  }

  @Test
  void newWritesLengthenTheQueueOnlyUntilTheThirdSlice() {
    holdAndRelease(createBacklog(4000, 1));
    var decided = new ArrayList<Write>();
    takeSlice(_ -> false);
    heldWrites.queueBehindReleased(createWrite(-1, 1, 0), decided::add);
    assertThat(decided).isEmpty();

    takeSlice(_ -> false);
    takeSlice(_ -> false);
    int expectedCount = heldWrites.countReleasedWrites();
    heldWrites.queueBehindReleased(createWrite(-1, 2, 0), decided::add);
    assertThat(decided).hasSize(1);
    assertThat(heldWrites.countReleasedWrites()).isEqualTo(expectedCount);
    assertThat(heldWrites.getSliceDelayNanos()).isZero();
  }
}
