package io.batondb.core.partition.admission;

import static io.batondb.core.node.ServerFixture.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.Suspension;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamTailTest extends LeaderTestBase {
  @Test
  void uncommittedFenceAllowsOnlyALaterEpoch() {
    assertThat(tail.appendControl(StreamRecord.Type.FENCE, 1)).isTrue();

    assertThat(
            List.of(
                StreamRecord.Type.HEARTBEAT,
                StreamRecord.Type.CHECKPOINT,
                StreamRecord.Type.FENCE,
                StreamRecord.Type.ACTIVATE))
        .noneMatch(type -> tail.appendControl(type, 1));
    assertThat(tail.appendControl(StreamRecord.Type.ACTIVATE, 2)).isTrue();
    assertThat(tail.getPendingBytes()).isPositive();
    applyTail();
    assertThat(tail.getPendingBytes()).isZero();
  }

  @Test
  void receivedRecordMustMatchTheChecksumAndBeAppliedBeforeAnOwnOne() {
    StreamHead head = log.getHead();
    var sibling =
        new StreamHead(
            head.position(),
            head.checksum() + 1,
            head.byteCount(),
            head.timeMillis(),
            head.role(),
            head.featureLevel());

    assertThat(
            tail.appendReceived(
                List.of(StreamRecord.encodeActivation(sibling, 2, head.timeMillis(), WEST, 0))))
        .isFalse();
    assertThat(
            tail.appendReceived(
                List.of(StreamRecord.encodeActivation(head, 2, head.timeMillis(), WEST, 0))))
        .isTrue();

    assertThat(tail.appendControl(StreamRecord.Type.ACTIVATE, 3)).isFalse();
    applyTail();
    assertThat(tail.appendControl(StreamRecord.Type.ACTIVATE, 3)).isTrue();
  }

  @Test
  void suspensionHoldsFromItsAppendUntilALaterEpoch() {
    Suspension suspension = Suspension.forPossibleLoss(2);
    tail.appendLocal(new LocalCommand.Suspend(suspension));
    assertThat(tail.findStopReason()).isNotNull();

    tail.appendControl(StreamRecord.Type.ACTIVATE, 2);
    assertThat(tail.findSuspension()).isEqualTo(suspension);
    tail.appendControl(StreamRecord.Type.ACTIVATE, 3);
    assertThat(tail.findSuspension()).isNull();
  }

  @Test
  void forkOutlivesTheTermAndThePossibleLossOfANewEra() {
    var fork = new Suspension(Suspension.Kind.FORK, 1, 1, 9);
    tail.appendLocal(new LocalCommand.Suspend(fork));
    applyTail();

    raft.beginEra();
    server.scheduler.runTasks();

    assertThat(tail.canAppend()).isFalse();
    assertThat(log.hasAppliedCurrentTerm()).isTrue();
    assertThat(new StreamTail(raft, log, context).findSuspension()).isEqualTo(fork);
  }
}
