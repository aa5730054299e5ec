package io.batondb.core.partition.stream;

import io.batondb.protocol.message.ProducerId;
import io.netty.buffer.ByteBuf;

/**
 * Distinguishes the client ids that were created after the last time repair from all earlier ones.
 *
 * <p>An id without a cursor is refused if its creation time allows that its cursor has been
 * removed. A repair makes those times current again. The partition therefore issues ids with the
 * number of its repairs in the upper bits of {@link ProducerId#high}, which it has always refused
 * before. See journal/time-repair.md.
 *
 * @param repairCount the number of time repairs in the stream
 * @param cutoffMillis the creation time below which the cursor of an id of an earlier generation
 *     may have been removed
 */
public record ClientGeneration(int repairCount, long cutoffMillis) {
  static final ClientGeneration FIRST = new ClientGeneration(0, 0);

  private static final int TIME_BITS = 48;

  /** Returns the creation time in the {@link ProducerId#high} of a client. */
  public static long getCreationMillis(long idHigh) {
    return idHigh & ((1L << TIME_BITS) - 1);
  }

  /** Returns the {@link ProducerId#high} for a client that is created at {@code timeMillis}. */
  public long createIdHigh(long timeMillis) {
    return ((long) repairCount << TIME_BITS) | timeMillis;
  }

  /** Returns whether a client may start, as far as the generation of {@code idHigh} decides it. */
  public boolean allowsId(long idHigh) {
    long idRepairCount = idHigh >>> TIME_BITS;
    return idRepairCount == repairCount
        || (idRepairCount < repairCount && getCreationMillis(idHigh) >= cutoffMillis);
  }

  /** Returns the generation after a repair, before which ids below {@code removedMillis} ended. */
  ClientGeneration createNext(long removedMillis) {
    return new ClientGeneration(repairCount + 1, Math.max(cutoffMillis, removedMillis));
  }

  void writeTo(ByteBuf output) {
    output.writeInt(repairCount).writeLong(cutoffMillis);
  }

  static ClientGeneration readFrom(ByteBuf input) {
    return new ClientGeneration(input.readInt(), input.readLong());
  }
}
