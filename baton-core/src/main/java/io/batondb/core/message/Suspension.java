package io.batondb.core.message;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.batondb.protocol.cluster.LossReport;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The replicated decision of one cluster that a partition must not continue its stream. It is in
 * force until the stream reaches an epoch above {@code epoch}, which a leader begins only once a
 * loss report covers the partition.
 *
 * @param epoch the latest epoch in which the partition may have acknowledged a write that it lacks
 * @param sharedPosition for a fork, a position up to which the streams of both clusters are equal
 * @param remotePosition the highest position that the other cluster had, or knew to be committed
 * @param minRemoteVersion for a fork, a lower bound of the versions of the other cluster's client
 *     writes after {@code sharedPosition}, or 0
 */
public record Suspension(
    Kind kind, long epoch, long sharedPosition, long remotePosition, long minRemoteVersion) {
  public Suspension(Kind kind, long epoch, long sharedPosition, long remotePosition) {
    this(kind, epoch, sharedPosition, remotePosition, 0);
  }

  /** The ordinal is stored on disk, so constants are only ever appended. */
  public enum Kind {
    /** The log may lack committed records. It takes what the other cluster has. */
    POSSIBLE_LOSS,
    /** The clusters have different records at one position. An operator chooses between them. */
    FORK,
    /**
     * A possible loss, in which the records after {@code sharedPosition} may stand in the positions
     * of the lost ones. They are kept, but the report's cut is before them, and they are not
     * replicated until it exists.
     */
    UNVERIFIED_TAIL
  }

  /** Returns the suspension of a log that may lack records of {@code epoch} or earlier. */
  public static Suspension forPossibleLoss(long epoch) {
    return new Suspension(Kind.POSSIBLE_LOSS, epoch, 0, 0);
  }

  @JsonIgnore
  public boolean isFork() {
    return kind == Kind.FORK;
  }

  /** Returns the suspension that keeps what {@code current}, the one in force, has established. */
  public Suspension mergeWith(@Nullable Suspension current) {
    if (current == null) {
      return this;
    }
    Suspension stricter = kind == Kind.POSSIBLE_LOSS || current.isFork() ? current : this;
    long mergedPosition = limitCut(current.limitCut(stricter.sharedPosition));
    return new Suspension(
        stricter.kind,
        Math.max(epoch, current.epoch),
        mergedPosition,
        Math.max(remotePosition, current.remotePosition),
        mergedPosition == stricter.sharedPosition ? stricter.minRemoteVersion : 0);
  }

  /**
   * Returns whether {@code report} has told the clients of everything that may be lost. The export
   * of a report that is not final compares the streams again, and lowers the cut to a fork.
   */
  public boolean isCoveredBy(LossReport report, int partition) {
    LossReport.Range range = report.partitions().get(partition);
    return report.epoch() > epoch
        && ((isFork() && report.isFinal())
            ? range.cutPosition() <= sharedPosition
            : range.isAffected());
  }

  /** Returns the position up to which a stream that ends at {@code position} has lost no write. */
  public long limitCut(long position) {
    return kind == Kind.POSSIBLE_LOSS ? position : Math.min(position, sharedPosition);
  }

  public void writeTo(ByteBuf output) {
    output
        .writeByte(kind.ordinal())
        .writeLong(epoch)
        .writeLong(sharedPosition)
        .writeLong(remotePosition)
        .writeLong(minRemoteVersion);
  }

  public static Suspension readFrom(ByteBuf input) {
    return new Suspension(
        Kind.values()[input.readByte()],
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong());
  }
}
