package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerPipelineTest {
  private ClientFixture fixture = ClientFixture.createConnected(1, null);

  private CompletableFuture<Receipt> putInEpoch(long value, long epoch) {
    TableHandle table = fixture.awaitResult(fixture.core.resolveTable(FakePair.TABLE, List.of()));
    return fixture
        .core
        .writeMutations(
            List.of(
                table.encodePut(ClientFixture.createRow("a", 1, value)).withRequiredEpoch(epoch)))
        .get(0);
  }

  private static CompletableFuture<WriteResponse> submitEmptyBatch(
      ProducerPipeline pipeline, long previous, long sequence) {
    var result = new CompletableFuture<WriteResponse>();
    pipeline.submit(
        previous,
        sequence,
        new PartitionWrite(FakePair.TABLE_ID, 0, RowBlock.EMPTY),
        Router.NO_DEADLINE,
        result::complete,
        result::completeExceptionally);
    return result;
  }

  @Test
  void lostResponseYieldsTheOriginalReceipt() {
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.pair.getServer(1).closeConnections();
    assertThat(fixture.awaitResult(write)).isEqualTo(new Receipt(1, 0, 1, 1));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L);
  }

  @Test
  void refusedWriteIsNotAppliedAndDoesNotBlockLaterOnes() {
    fixture.pair.getServer(1).forcedError = ErrorCode.OVERLOADED;
    assertThat(fixture.awaitFailure(fixture.putValue(1)).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    fixture.pair.getServer(1).forcedError = null;
    fixture.awaitResult(fixture.putValue(2));
    assertThat(fixture.getStoredValues(0)).containsExactly(2L);
  }

  @Test
  void overloadedWindowProbesWithItsHeadOnly() {
    fixture.pair.getServer(1).forcedError = ErrorCode.OVERLOADED;
    List<CompletableFuture<Receipt>> writes =
        IntStream.range(0, 20).mapToObj(fixture::putValue).toList();
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(fixture.pair.getRequests(WriteRequest.class)).hasSizeBetween(25, 45);
    fixture.pair.getServer(1).forcedError = null;
    writes.forEach(fixture::awaitResult);
    assertThat(fixture.getStoredValues(0)).hasSize(20).isSorted();
  }

  @Test
  void unansweredAttemptKeepsTheOutcomeUnknownDespiteLaterRefusals() {
    fixture.pair.getServer(1).setPaused(true);
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.pair.getServer(2).forcedError = ErrorCode.INVALID_REQUEST;
    fixture.pair.electLeader(fixture.pair.getServer(2), 0);
    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void refusalKeepsItsCodeWhenThePreviousServerRefusesLater() {
    fixture.pair.servers.forEach(server -> server.forcedError = ErrorCode.FORBIDDEN);
    CompletableFuture<Receipt> write = putValueAndMoveTheLeader();

    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    fixture.pair.servers.forEach(server -> server.forcedError = null);
    fixture.awaitResult(fixture.putValue(2));
    assertThat(fixture.getStoredValues(0)).containsExactly(2L);
  }

  @Test
  void lateAcknowledgementOfThePreviousServerOverridesARefusal() {
    fixture.pair.getServer(2).forcedError = ErrorCode.FORBIDDEN;

    assertThat(fixture.awaitResult(putValueAndMoveTheLeader())).isEqualTo(new Receipt(1, 0, 1, 1));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L);
  }

  /** The second server answers the write before the first one's answer arrives. */
  private CompletableFuture<Receipt> putValueAndMoveTheLeader() {
    fixture.pair.getServer(1).oneWayDelay = Duration.ofMillis(100);
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.scheduler.runFor(Duration.ofMillis(101));
    fixture.pair.electLeader(fixture.pair.getServer(2), 0);
    return write;
  }

  @Test
  void clientRelinksToACursorThatMovedBack() {
    fixture.awaitResult(CompletableFuture.allOf(fixture.putValue(1), fixture.putValue(2)));
    fixture.pair.partitions.get(0).rewindCursors(1);
    fixture.awaitResult(CompletableFuture.allOf(fixture.putValue(3), fixture.putValue(4)));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void expiredProducerIsReplacedWithoutAnError() {
    fixture.awaitResult(fixture.putValue(1));
    fixture.pair.clockOffset = FakePartition.CURSOR_LIFETIME.multipliedBy(2);
    fixture.awaitResult(CompletableFuture.allOf(fixture.putValue(2), fixture.putValue(3)));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void expiredProducerDoesNotResendAWriteInDoubt() {
    // The retry, which a follower forwards, must arrive after the cursor has expired.
    fixture.pair.getServer(2).oneWayDelay = Duration.ofMillis(2);
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.pair.getServer(1).closeConnections();
    fixture.scheduler.runFor(Duration.ofMillis(1));
    fixture.pair.clockOffset = FakePartition.CURSOR_LIFETIME.multipliedBy(2);
    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    fixture.awaitResult(fixture.putValue(2));
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L);
  }

  @Test
  void linkGetsTheCursorOnceAndContinuesWithSparseSequences() {
    var cursors = new ArrayList<Long>();
    var pipeline =
        ProducerPipeline.forProducer(
            fixture.router, 0, ProducerId.forInboundLink("third", 0, 1, 1), 1 << 20, cursors::add);
    fixture.awaitResult(submitEmptyBatch(pipeline, 0, 10));
    var dropped = List.of(submitEmptyBatch(pipeline, 20, 30), submitEmptyBatch(pipeline, 30, 45));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(cursors).containsExactly(10L);
    assertThat(dropped).noneMatch(CompletableFuture::isDone);
    fixture.awaitResult(submitEmptyBatch(pipeline, 10, 45));
    assertThat(fixture.pair.partitions.get(0).batches)
        .extracting(Batch::sequence)
        .containsExactly(10L, 45L);
  }

  @Test
  void pinnedRouterReportsWritesBeforeTheFenceAndRefusesLaterOnes() {
    fixture = ClientFixture.createConnected(1, "east");
    fixture.pair.getServer(1).oneWayDelay = Duration.ofMillis(20);
    CompletableFuture<Receipt> beforeFence = fixture.putValue(1);
    fixture.scheduler.runFor(Duration.ofMillis(21));
    CompletableFuture<Receipt> afterFence = fixture.putValue(2);
    fixture.pair.fenceOwner();
    assertThat(fixture.awaitResult(beforeFence).epoch()).isEqualTo(1);
    assertThat(fixture.awaitFailure(afterFence).getCode()).isEqualTo(ErrorCode.NOT_ACTIVE);
    fixture.pair.activateCluster("west");
    fixture.scheduler.runFor(Duration.ofMillis(100));
    var read = fixture.core.scan(FakePair.TABLE, ReadOptions.STRONG);
    CompletableFuture<Receipt> onStandby = fixture.putValue(3);
    fixture.scheduler.runFor(Duration.ZERO);
    assertThat(List.of(read, onStandby))
        .allMatch(CompletableFuture::isDone)
        .allSatisfy(future ->
            assertThat(fixture.awaitFailure(future).getCode()).isEqualTo(ErrorCode.NOT_ACTIVE));
    assertThat(fixture.pair.getServer(4).requests).isEmpty();
  }

  @Test
  void requiredEpochIsNotCarriedAcrossARollback() {
    fixture = ClientFixture.createConnected(1, "east");
    fixture.pair.getServer(1).forcedError = ErrorCode.UNAVAILABLE;
    CompletableFuture<Receipt> oldEpoch = putInEpoch(1, 1);
    CompletableFuture<Receipt> futureEpoch = putInEpoch(2, 9);
    CompletableFuture<Receipt> anyEpoch = fixture.putValue(3);
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.pair.activateCluster("east");
    fixture.pair.getServer(1).forcedError = null;
    assertThat(fixture.awaitFailure(oldEpoch).getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(fixture.awaitFailure(futureEpoch).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(fixture.awaitResult(anyEpoch).epoch()).isEqualTo(2);
    assertThat(fixture.getStoredValues(0)).containsExactly(3L);
  }

  @Test
  void firstWriteAfterAnIdleHourSurvivesALostResponse() {
    fixture.awaitResult(fixture.putValue(1));
    fixture.scheduler.runFor(FakePartition.CURSOR_LIFETIME.plusMinutes(1));

    CompletableFuture<Receipt> write = fixture.putValue(2);
    fixture.pair.getServer(1).closeConnections();

    fixture.awaitResult(write);
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L);
  }

  @Test
  void expiredBatchesBehindAFullWindowFailAtTheirDeadline() {
    fixture.awaitResult(fixture.core.createTable("latest", FakePair.SCHEMA));
    fixture.pair.servers.forEach(server -> server.setPaused(true));
    // Rows of alternating tables share no batch.
    List<CompletableFuture<Receipt>> writes =
        IntStream.range(0, 10_000)
            .mapToObj(index ->
                fixture.core.put(
                    index % 2 == 0 ? FakePair.TABLE : "latest",
                    ClientFixture.createRow("a", 1, index)))
            .toList();

    assertThat(fixture.scheduler.runUntil(writes.get(writes.size() - 1)::isDone))
        .isLessThan(ClientFixture.TIMEOUT.plusMillis(100));
  }

  @Test
  void windowsOfManyPartitionsDoNotOverfillOneConnection() {
    fixture = ClientFixture.createConnected(64, null);
    FakeServer leader = fixture.pair.getServer(1);
    IntStream.range(0, 64).forEach(partition -> fixture.pair.electLeader(leader, partition));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    leader.bytesPerSecond = 100 << 20;
    var image = new byte[512 << 10];
    List<Map<String, Object>> rows =
        IntStream.range(0, 128)
            .mapToObj(
                index -> Map.<String, Object>of("parcel", "p" + index, "step", 1, "image", image))
            .toList();

    assertThat(fixture.awaitResult(fixture.core.putAll(FakePair.TABLE, rows)))
        .allMatch(result -> result.receipt() != null);
    assertThat(leader.maxQueuedBytes).isLessThan(40 << 20);
  }
}
