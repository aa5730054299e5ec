package io.batondb.verification.simulation.cluster;

import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.GroupLog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The stream positions that one entry of a durable log holds: a record, or a state from the other
 * cluster.
 *
 * @param epoch for a state, the epoch at its end
 * @param fence whether the range ends with a fence
 * @param checksum the stream's running checksum at {@code endPosition}
 * @param record null for a state, which a snapshot or a rewind has installed
 */
public record DurableRange(
    LogPoint point,
    long endPosition,
    long epoch,
    boolean fence,
    long checksum,
    @Nullable StreamRecord record) {
  /** Returns where the log of {@code partition} ends, unless {@code image} has no record of it. */
  public static Optional<Long> findEndPosition(DiskImage image, int partition) {
    return Optional.ofNullable(image.findIdentity())
        .map(identity -> identity.members().get(partition))
        .map(member -> findFloor(image.getLog(member.groupId()), Long.MAX_VALUE))
        .map(DurableRange::endPosition);
  }

  /** Returns the latest part of {@code log} that holds {@code position}, or null. */
  static @Nullable DurableRange find(GroupLog log, long position) {
    DurableRange range = findFloor(log, position);
    return range != null && range.endPosition() >= position ? range : null;
  }

  /** Returns the latest part of {@code log} that begins at or before {@code position}, or null. */
  public static @Nullable DurableRange findFloor(GroupLog log, long position) {
    return findFloor(log.getEntries(), position);
  }

  static @Nullable DurableRange findFloor(List<LogEntry> entries, long position) {
    for (LogEntry entry : entries.reversed()) {
      DurableRange range =
          entry.type() == LogEntry.Type.COMMAND ? findFloor(entry, position) : null;
      if (range != null) {
        return range;
      }
    }
    return null;
  }

  private static @Nullable DurableRange findFloor(LogEntry entry, long position) {
    var point = new LogPoint(entry.index(), entry.term());
    if (!LocalCommand.isLocal(entry)) {
      for (StreamRecord record : StreamRecord.parseAll(entry.payload()).reversed()) {
        if (record.getPreviousPosition() < position) {
          return new DurableRange(
              point,
              record.getEndPosition(),
              record.getEpoch(),
              record.getType() == StreamRecord.Type.FENCE,
              record.computeChecksum(),
              record);
        }
      }
    } else if (LocalCommand.decode(entry.payload()) instanceof LocalCommand.Install install) {
      StreamHead head = PartitionState.decodeHead(install.state());
      return new DurableRange(
          point, head.position(), head.role().epoch(), head.role().fence(), head.checksum(), null);
    }
    return null;
  }
}
