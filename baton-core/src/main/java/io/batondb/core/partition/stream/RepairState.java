package io.batondb.core.partition.stream;

import io.batondb.protocol.message.LostRepair;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's stream says about the last repair of its time.
 *
 * @param version the version that rows from the future get, or 0 if there has been no repair
 * @param position the position of the last {@link RepairStep}
 */
public record RepairState(long version, long position, boolean running) {
  public static final RepairState NONE = new RepairState(0, 0, false);

  private static final long MAX_LEAD_MILLIS = 10_000;

  /**
   * Returns whether {@code streamTimeMillis} is so far ahead of the agreed time that it needs a
   * repair.
   */
  public static boolean isInFuture(long streamTimeMillis, long nowMillis) {
    return streamTimeMillis - nowMillis > MAX_LEAD_MILLIS;
  }

  /** Returns {@link #position}, or null if there has been no repair. */
  public @Nullable Long findPosition() {
    return position == 0 ? null : position;
  }

  /** Returns the last repair if a cut at {@code cutPosition} loses a step of it, else null. */
  public @Nullable LostRepair findLostRepair(long cutPosition) {
    return position > cutPosition ? new LostRepair(version, false) : null;
  }

  /** Returns the state after {@code step}, which is the last record of {@code head}. */
  RepairState advance(RepairStep step, StreamHead head) {
    return switch (step) {
      case RepairStep.Begin _ -> new RepairState(head.timeMillis() * 1000, head.position(), true);
      case RepairStep.ReplaceRows _ -> new RepairState(version, head.position(), running);
      case RepairStep.End _ -> new RepairState(version, head.position(), false);
    };
  }

  void writeTo(ByteBuf output) {
    output.writeLong(version).writeLong(position).writeBoolean(running);
  }

  static RepairState readFrom(ByteBuf input) {
    return new RepairState(input.readLong(), input.readLong(), input.readBoolean());
  }
}
