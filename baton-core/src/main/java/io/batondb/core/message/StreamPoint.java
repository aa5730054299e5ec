package io.batondb.core.message;

import io.netty.buffer.ByteBuf;

/**
 * The end of a prefix of a stream. Two streams have that prefix in common exactly if both contain
 * the point.
 *
 * @param epoch the epoch of the last role record up to {@code position}
 * @param checksum the running checksum at {@code position}
 */
public record StreamPoint(long epoch, long position, long checksum) {
  public static final StreamPoint ORIGIN = new StreamPoint(0, 0, 0);

  /** Returns whether this point has a later epoch, or the same epoch and a higher position. */
  public boolean isAfter(long otherEpoch, long otherPosition) {
    return epoch > otherEpoch || (epoch == otherEpoch && position > otherPosition);
  }

  /** Returns the later one of this point and {@code other}. */
  public StreamPoint selectLater(StreamPoint other) {
    return other.isAfter(epoch, position) ? other : this;
  }

  public void writeTo(ByteBuf output) {
    output.writeLong(epoch).writeLong(position).writeLong(checksum);
  }

  public static StreamPoint readFrom(ByteBuf input) {
    return new StreamPoint(input.readLong(), input.readLong(), input.readLong());
  }
}
