package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.batondb.core.message.BranchHistory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StreamInvariantsTest {
  private static final int SEED_COUNT = 300;

  private record Stream(StreamHead head, BranchHistory branches) {
    static final Stream OPEN =
        new Stream(StreamHead.EMPTY, BranchHistory.startAt(0))
            .appendRecord(StreamRecord.Type.ACTIVATE, 1, 1000);

    Stream appendRecord(StreamRecord.Type type, long epoch, long gapMillis) {
      StreamHead next =
          head.advance(
              StreamRecord.encodeControl(type, head, epoch, head.timeMillis() + gapMillis, "east"));
      return new Stream(next, head.advanceBranches(branches, next));
    }

    Stream appendHeartbeats(SplittableRandom random, int maxCount) {
      Stream stream = this;
      for (int count = random.nextInt(maxCount); count > 0; count--) {
        stream =
            stream.appendRecord(
                StreamRecord.Type.HEARTBEAT, 1, random.nextLong(2 * BranchHistory.MIN_GAP_MILLIS));
      }
      return stream;
    }
  }

  @Test
  void headRefusesEveryRecordThatCannotFollowIt() {
    StreamHead head = Stream.OPEN.appendRecord(StreamRecord.Type.HEARTBEAT, 1, 10).head();
    StreamHead sibling = Stream.OPEN.appendRecord(StreamRecord.Type.HEARTBEAT, 1, 5).head();
    long timeMillis = head.timeMillis();

    assertThat(
            List.of(
                StreamRecord.encodeControl(
                    StreamRecord.Type.HEARTBEAT, Stream.OPEN.head(), 1, timeMillis, "east"),
                StreamRecord.encodeControl(
                    StreamRecord.Type.HEARTBEAT, sibling, 1, timeMillis, "east"),
                StreamRecord.encodeControl(
                    StreamRecord.Type.HEARTBEAT, head, 1, timeMillis - 1, "east"),
                StreamRecord.encodeControl(
                    StreamRecord.Type.HEARTBEAT, head, 2, timeMillis, "east"),
                StreamRecord.encodeControl(StreamRecord.Type.FENCE, head, 1, timeMillis, "west"),
                StreamRecord.encodeControl(
                    StreamRecord.Type.ACTIVATE, head, 1, timeMillis, "east")))
        .allSatisfy(
            record -> assertThatIllegalStateException().isThrownBy(() -> head.advance(record)));
  }

  @Test
  void stateOfAnotherBranchIsNoContinuationAlsoAfterDecoding() {
    assertThat(createState(1000, 2000, 3000).isContinuationOf(createState(1000, 2000))).isTrue();
    assertThat(createState(1000, 9000, 9500).isContinuationOf(createState(1000, 2000))).isFalse();
    assertThat(createState(1000, 2000, 3000).isContinuationOf(createState(1000, 9000))).isFalse();
  }

  @Test
  void roleHistoryIsBoundedAndProvesNothingBeforeItsFirstEntry() {
    int limit = PartitionState.MAX_ROLE_ENTRY_COUNT;
    PartitionState state = createStateOfEpoch(3 * limit, "east");

    assertThat(state.encode()).hasSameSizeAs(createStateOfEpoch(2 * limit, "east").encode());
    assertThat(state.isContinuationOf(new PartitionState())).isTrue();
    assertThat(state.isContinuationOf(createStateOfEpoch(2 * limit + 1, "east"))).isTrue();
    assertThat(state.isContinuationOf(createStateOfEpoch(2 * limit + 1, "west"))).isFalse();
    assertThat(state.isContinuationOf(createStateOfEpoch(2 * limit, "east"))).isFalse();
    assertThat(state.getSharedLimit(2L * limit + 1)).isEqualTo(2L * limit + 1);
    assertThat(state.getSharedLimit(2L * limit)).isZero();
  }

  private static PartitionState createStateOfEpoch(int lastEpoch, String cluster) {
    var state = new PartitionState();
    for (int epoch = 1; epoch <= lastEpoch; epoch++) {
      state.applyRecord(
          StreamRecord.encodeActivation(state.getHead(), epoch, 0, cluster, 0), List.of());
    }
    return PartitionState.decode(state.encode());
  }

  private static PartitionState createState(long... heartbeatTimesMillis) {
    var state = new PartitionState();
    state.applyRecord(StreamRecord.encodeActivation(state.getHead(), 1, 0, "east", 0), List.of());
    for (long timeMillis : heartbeatTimesMillis) {
      state.applyRecord(
          StreamRecord.encodeControl(
              StreamRecord.Type.HEARTBEAT, state.getHead(), 1, timeMillis, "east"),
          List.of());
    }
    return PartitionState.decode(state.encode());
  }

  @Test
  void prefixIsNeverAFork() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      Stream prefix = Stream.OPEN.appendHeartbeats(random, 400);
      Stream longer = prefix.appendHeartbeats(random, 400);
      long endPosition = prefix.head().position();

      assertThat(prefix.branches().findForkPosition(longer.branches(), endPosition))
          .as("seed=%d", seed)
          .isNull();
      assertThat(longer.branches().findForkPosition(prefix.branches(), endPosition))
          .as("seed=%d", seed)
          .isNull();
      assertThat(longer.branches().branches())
          .hasSizeLessThanOrEqualTo(BranchHistory.MAX_BRANCH_COUNT);
      ByteBuf buffer = Unpooled.buffer();
      longer.branches().writeTo(buffer);
      assertThat(BranchHistory.readFrom(buffer)).isEqualTo(longer.branches());
    }
  }

  @Test
  void forkAfterAGapIsFoundAtItsExactPositionFromBothSides() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      Stream shared = Stream.OPEN.appendHeartbeats(random, 400);
      Stream original =
          shared.appendRecord(StreamRecord.Type.HEARTBEAT, 1, 1000).appendHeartbeats(random, 100);
      Stream restored =
          shared
              .appendRecord(StreamRecord.Type.HEARTBEAT, 1, BranchHistory.MIN_GAP_MILLIS)
              .appendHeartbeats(random, 100);
      long endPosition = Math.min(original.head().position(), restored.head().position());

      assertThat(original.branches().findForkPosition(restored.branches(), endPosition))
          .as("seed=%d", seed)
          .isEqualTo(restored.branches().findForkPosition(original.branches(), endPosition))
          .isEqualTo(shared.head().position());
    }
  }
}
