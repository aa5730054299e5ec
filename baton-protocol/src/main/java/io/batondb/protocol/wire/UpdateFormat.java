package io.batondb.protocol.wire;

import io.batondb.protocol.message.Decisions;
import io.batondb.protocol.message.FieldComparison;
import io.batondb.protocol.message.RowCondition;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.RowTags;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** The encodings of a conditional or partial write and of its outcome. */
final class UpdateFormat {
  private static final RowCondition.Presence[] PRESENCES = RowCondition.Presence.values();
  private static final FieldComparison.Operator[] OPERATORS = FieldComparison.Operator.values();
  private static final int TAG = 1;
  private static final int COMPARISONS = 1 << 1;
  private static final int PARTIAL = 1 << 2;
  private static final int ATOMIC = 1 << 3;
  private static final int CONDITIONAL_DECISIONS = 1;
  private static final int ATOMIC_DECISIONS = 1 << 1;

  private UpdateFormat() {}

  static void writeUpdates(List<RowUpdate> updates, ByteBuf buffer) {
    Varints.writeInt(updates.size(), buffer);
    updates.forEach(update -> writeUpdate(update, buffer));
  }

  static List<RowUpdate> readUpdates(ByteBuf buffer) {
    int count = readCount(buffer, RowUpdate.MAX_ATOMIC_BATCH_SIZE);
    int maxComparisonCount = RowUpdate.MAX_BATCH_SIZE * RowCondition.MAX_COMPARISON_COUNT;
    var updates = new ArrayList<RowUpdate>(count);
    while (updates.size() < count) {
      RowUpdate update = readUpdate(buffer, maxComparisonCount);
      maxComparisonCount -= update.condition().comparisons().size();
      updates.add(update);
    }
    return updates;
  }

  /** A decoded element is many times larger than its encoding, so each count has a limit. */
  private static int readCount(ByteBuf buffer, int maxCount) {
    return Objects.checkIndex(Varints.readInt(buffer), maxCount + 1);
  }

  private static <T> List<T> readElements(
      ByteBuf buffer, int maxCount, Function<ByteBuf, T> readElement) {
    int count = readCount(buffer, maxCount);
    var elements = new ArrayList<T>(count);
    for (int index = 0; index < count; index++) {
      elements.add(readElement.apply(buffer));
    }
    return elements;
  }

  private static void writeUpdate(RowUpdate update, ByteBuf buffer) {
    RowCondition condition = update.condition();
    BitSet writtenColumns = update.writtenColumns();
    int flags =
        (condition.tag() == RowTags.NONE ? 0 : TAG)
            | (condition.comparisons().isEmpty() ? 0 : COMPARISONS)
            | (writtenColumns == null ? 0 : PARTIAL)
            | (update.atomic() ? ATOMIC : 0);
    Varints.writeInt(flags, buffer);
    WireFields.writeEnum(condition.presence(), buffer);
    if ((flags & TAG) != 0) {
      buffer.writeLong(condition.tag());
    }
    if ((flags & COMPARISONS) != 0) {
      Varints.writeInt(condition.comparisons().size(), buffer);
      for (FieldComparison comparison : condition.comparisons()) {
        Varints.writeInt(comparison.position(), buffer);
        WireFields.writeEnum(comparison.operator(), buffer);
        WireFields.writeBytes(comparison.operands(), buffer);
      }
    }
    if (writtenColumns != null) {
      writePositions(writtenColumns, buffer);
    }
  }

  private static RowUpdate readUpdate(ByteBuf buffer, int maxComparisonCount) {
    int flags = Varints.readFlags(buffer, TAG | COMPARISONS | PARTIAL | ATOMIC);
    return new RowUpdate(
        new RowCondition(
            WireFields.readEnum(buffer, PRESENCES),
            (flags & TAG) == 0 ? RowTags.NONE : buffer.readLong(),
            (flags & COMPARISONS) == 0
                ? List.of()
                : readElements(buffer, maxComparisonCount, UpdateFormat::readComparison)),
        (flags & PARTIAL) == 0 ? null : readPositions(buffer),
        (flags & ATOMIC) != 0);
  }

  private static FieldComparison readComparison(ByteBuf buffer) {
    return new FieldComparison(
        Varints.readInt(buffer),
        WireFields.readEnum(buffer, OPERATORS),
        WireFields.readBytes(buffer));
  }

  /** The most columns of a table take 128 bytes. */
  private static void writePositions(BitSet positions, ByteBuf buffer) {
    byte[] bits = positions.toByteArray();
    buffer.writeByte(bits.length).writeBytes(bits);
  }

  private static BitSet readPositions(ByteBuf buffer) {
    var bits = new byte[buffer.readUnsignedByte()];
    buffer.readBytes(bits);
    return BitSet.valueOf(bits);
  }

  static void writeDecisions(Decisions decisions, ByteBuf buffer) {
    Varints.writeInt(
        (decisions.conditional() ? CONDITIONAL_DECISIONS : 0)
            | (decisions.atomic() ? ATOMIC_DECISIONS : 0),
        buffer);
    Varints.writeInt(decisions.failedRows(), buffer);
    Varints.writeInt(decisions.refusedRows(), buffer);
  }

  static Decisions readDecisions(ByteBuf buffer) {
    int flags = Varints.readFlags(buffer, CONDITIONAL_DECISIONS | ATOMIC_DECISIONS);
    return new Decisions(
        (flags & CONDITIONAL_DECISIONS) != 0,
        Varints.readInt(buffer),
        Varints.readInt(buffer),
        (flags & ATOMIC_DECISIONS) != 0);
  }

  static void writeOutcomes(List<UpdateOutcome> outcomes, ByteBuf buffer) {
    Varints.writeInt(outcomes.size(), buffer);
    for (UpdateOutcome outcome : outcomes) {
      WireFields.writeNullable(
          outcome.currentRow(), buffer.writeLong(outcome.tag()), WireFields::writeRows);
      WireFields.writeNullable(outcome.refusal(), buffer, ControlFormats::writeFailure);
    }
  }

  static List<UpdateOutcome> readOutcomes(ByteBuf buffer) {
    return readElements(
        buffer,
        RowUpdate.MAX_BATCH_SIZE,
        input ->
            new UpdateOutcome(
                input.readLong(),
                WireFields.readNullable(input, WireFields::readRows),
                WireFields.readNullable(input, ControlFormats::readFailure)));
  }
}
