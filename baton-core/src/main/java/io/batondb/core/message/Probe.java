package io.batondb.core.message;

import io.batondb.core.message.PeerMessage.Stamp;
import io.batondb.protocol.Message;
import io.netty.buffer.ByteBuf;

/**
 * The message of the failure detector, between two servers of one cluster.
 *
 * @param echo the last {@code stamp} from the receiver
 * @param echoDelayNanos the time since {@code echo} arrived
 * @param receiverSlow whether the sender has recently found the receiver unresponsive or slow
 * @param latePercent the share of the sender's recent ticks that were late
 */
public record Probe(
    Stamp stamp,
    Stamp echo,
    long echoDelayNanos,
    boolean receiverSlow,
    State senderState,
    int latePercent)
    implements Message {
  /** What a server reports of itself, from the best state for a leader to the worst. */
  public enum State {
    HEALTHY,
    /** It is starved or was slow, and takes only the leaderships that must leave another server. */
    BACKING_OFF,
    /** Its peers find it slow, or its storage is behind. */
    SLOW,
    /** It cannot serve as a leader. */
    RESIGNING;

    public boolean isImpaired() {
      return this == BACKING_OFF || this == SLOW;
    }
  }

  void writeTo(ByteBuf output) {
    output.writeLong(stamp.runId()).writeLong(stamp.nanos());
    output.writeLong(echo.runId()).writeLong(echo.nanos()).writeLong(echoDelayNanos);
    output.writeBoolean(receiverSlow).writeByte(senderState.ordinal()).writeByte(latePercent);
  }

  static Probe readFrom(ByteBuf input) {
    return new Probe(
        new Stamp(input.readLong(), input.readLong()),
        new Stamp(input.readLong(), input.readLong()),
        input.readLong(),
        input.readBoolean(),
        State.values()[input.readByte()],
        input.readByte());
  }
}
