package io.batondb.core.partition.snapshot;

import static io.batondb.core.partition.snapshot.IncrementRules.computeMinPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.HorizonChange;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.RepairStep;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.partition.stream.TableHorizon;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IncrementRulesTest {
  private final PartitionState sender = createState();
  private final PartitionState receiver = createState();

  /** Returns a state at position 2, with one row. */
  private static PartitionState createState() {
    var state = new PartitionState();
    applyRecord(state, StreamRecord.encodeActivation(state.getHead(), 1, 1000, "east", 0));
    var batch =
        new Batch(
            ProducerId.forLoad(1, "load"),
            0,
            1,
            0,
            1,
            BatchAttributes.forChunk(500, 1),
            RowBlock.forMutation(new byte[] {0, 1, 7}, null),
            500);
    applyRecord(state, StreamRecord.encodeRows(1000, List.of(batch)).linkTo(state.getHead()));
    return state;
  }

  private static void applyRecord(PartitionState state, StreamRecord record) {
    state.applyRecord(record, new ArrayList<>());
  }

  private static void appendHeartbeat(PartitionState state, long gapMillis) {
    applyRecord(
        state,
        StreamRecord.encodeControl(
            StreamRecord.Type.HEARTBEAT,
            state.getHead(),
            1,
            state.getHead().timeMillis() + gapMillis,
            "east"));
  }

  private static void appendHorizon(PartitionState state, long version, long reclaimVersion) {
    applyRecord(
        state,
        StreamRecord.encodeHorizon(
            state.getHead(),
            state.getHead().timeMillis(),
            List.of(new HorizonChange(1, new TableHorizon(version, reclaimVersion, 0))),
            CursorRelease.NONE));
  }

  private static void appendRepair(PartitionState state, RepairStep step) {
    applyRecord(
        state, StreamRecord.encodeRepair(state.getHead(), state.getHead().timeMillis(), step));
  }

  @BeforeEach
  void advanceSender() {
    appendHeartbeat(sender, 1000);
  }

  @Test
  void prefixNeedsOnlyLaterRowsUnlessTheirPositionsAreLost() {
    assertThat(computeMinPosition(sender, 2, receiver)).isEqualTo(3);
    assertThat(computeMinPosition(sender, 3, receiver)).isZero();
    assertThat(computeMinPosition(sender, 0, new PartitionState())).isZero();
  }

  @Test
  void forkNeedsAllRows() {
    appendHeartbeat(sender, 1000);
    appendHeartbeat(receiver, 5000);
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
  }

  @Test
  void lostTailNeedsAllRows() {
    applyRecord(sender, StreamRecord.encodeActivation(sender.getHead(), 2, 2000, "west", 0));
    applyRecord(sender, StreamRecord.encodeActivation(sender.getHead(), 3, 2000, "west", 0));
    appendHeartbeat(receiver, 1000);
    assertThat(computeMinPosition(sender, 0, receiver)).isEqualTo(4);
    appendHeartbeat(receiver, 1000);
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
  }

  @Test
  void streamWithoutACommonBranchNeedsAllRows() {
    for (int count = 0; count < 200; count++) {
      appendHeartbeat(sender, 5000);
    }
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
  }

  @Test
  void collectedTombstonesAboveTheHorizonOfTheReceiverNeedAllRows() {
    appendHorizon(sender, 600, 0);
    assertThat(computeMinPosition(sender, 0, receiver)).isEqualTo(3);
    appendHorizon(sender, 700, 600);
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
    appendHeartbeat(receiver, 1000);
    appendHorizon(receiver, 600, 0);
    assertThat(computeMinPosition(sender, 0, receiver)).isEqualTo(5);
  }

  /** After a crash, the receiver may store rows of a table that its state does not have yet. */
  @Test
  void collectedTombstonesOfATableThatTheStateOfTheReceiverLacksNeedAllRows() {
    var restarted = new PartitionState();
    applyRecord(restarted, StreamRecord.encodeActivation(restarted.getHead(), 1, 1000, "east", 0));
    appendHorizon(sender, 600, 0);
    assertThat(computeMinPosition(sender, 0, restarted)).isEqualTo(2);
    appendHorizon(sender, 600, 600);
    assertThat(computeMinPosition(sender, 0, restarted)).isZero();
  }

  @Test
  void missedOrRunningTimeRepairNeedsAllRows() {
    appendRepair(sender, new RepairStep.Begin());
    appendHeartbeat(sender, 1000);
    appendHeartbeat(receiver, 1000);
    appendRepair(receiver, new RepairStep.Begin());
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
    appendRepair(sender, new RepairStep.End());
    assertThat(computeMinPosition(sender, 0, receiver)).isZero();
  }
}
