package io.batondb.core.partition.stream;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.StreamPoint;
import io.batondb.protocol.Feature;

/**
 * The end of a stream.
 *
 * @param byteCount the total length of all records
 * @param timeMillis the time of the last record
 * @param role the last role record
 * @param featureLevel that of the last {@link StreamRecord.Type#LEVEL} record, or the first level
 */
public record StreamHead(
    long position,
    long checksum,
    long byteCount,
    long timeMillis,
    RoleEntry role,
    int featureLevel) {
  public static final StreamHead EMPTY =
      new StreamHead(0, 0, 0, 0, RoleEntry.NONE, Feature.BASE.level());

  public StreamPoint getPoint() {
    return new StreamPoint(role.epoch(), position, checksum);
  }

  /** Returns whether {@code record} was encoded to follow exactly this stream. */
  public boolean isContinuedBy(StreamRecord record) {
    return record.getPreviousPosition() == position && record.getPreviousChecksum() == checksum;
  }

  /**
   * Returns the head after {@code record}.
   *
   * @throws IllegalStateException if the record does not continue the stream, its time goes back,
   *     or the partition's role or feature level forbids it
   */
  public StreamHead advance(StreamRecord record) {
    StreamRecord.Type type = record.getType();
    int nextLevel = type == StreamRecord.Type.LEVEL ? record.getFeatureLevel() : featureLevel;
    if (!isContinuedBy(record)
        || nextLevel < featureLevel
        || !type.getFeature().isActiveAt(featureLevel)
        || !type.canFollow(role, record.getEpoch())
        || (record.getTimeMillis() < timeMillis && !record.beginsRepair())
        || !hasEpochOwner(record)) {
      throw new IllegalStateException(
          "record type=%s, epoch=%d, timeMillis=%d, previousPosition=%d, previousChecksum=%d cannot follow %s"
              .formatted(
                  type,
                  record.getEpoch(),
                  record.getTimeMillis(),
                  record.getPreviousPosition(),
                  record.getPreviousChecksum(),
                  this));
    }
    boolean fence = type == StreamRecord.Type.FENCE;
    RoleEntry nextRole =
        fence || type == StreamRecord.Type.ACTIVATE
            ? new RoleEntry(record.getEndPosition(), record.getEpoch(), record.getCluster(), fence)
            : role;
    return new StreamHead(
        record.getEndPosition(),
        record.computeChecksum(),
        byteCount + record.getLength(),
        record.getTimeMillis(),
        nextRole,
        nextLevel);
  }

  /** An epoch names one cluster, so only that one appends the control records of the epoch. */
  private boolean hasEpochOwner(StreamRecord record) {
    return switch (record.getType()) {
      case ACTIVATE, FENCE, CHECKPOINT, HEARTBEAT ->
          record.getEpoch() != role.epoch() || record.getCluster().equals(role.cluster());
      case ROWS, HORIZON, REPAIR, LEVEL -> true;
    };
  }

  /** Returns {@code branches} after the record that leads from this head to {@code next}. */
  BranchHistory advanceBranches(BranchHistory branches, StreamHead next) {
    return next.timeMillis - timeMillis < BranchHistory.MIN_GAP_MILLIS
            && next.role.position() != next.position
        ? branches
        : branches.withBranch(
            new BranchHistory.Branch(position, checksum, next.timeMillis, next.checksum));
  }
}
