package io.batondb.verification.simulation.cluster;

import io.batondb.core.log.LocalCommand;
import io.batondb.core.stream.PartitionState;
import io.batondb.core.stream.StreamHead;
import io.batondb.core.stream.StreamRecord;
import io.batondb.raft.LogEntry;
import java.util.List;

/**
 * The stream positions that one entry of a durable log holds: a record, or a snapshot from the
 * other cluster.
 *
 * @param epoch for a snapshot, the epoch at its end
 * @param fence whether the range ends with a fence
 * @param checksum the stream's running checksum at {@code endPosition}
 */
public record DurableRange(
    long previousPosition,
    long endPosition,
    long epoch,
    boolean fence,
    long checksum,
    boolean snapshot) {
  static List<DurableRange> parseEntry(LogEntry entry) {
    if (entry.type() != LogEntry.Type.COMMAND) {
      return List.of();
    }
    if (!LocalCommand.isLocal(entry)) {
      return StreamRecord.parseAll(entry.payload()).stream().map(DurableRange::forRecord).toList();
    }
    return LocalCommand.decode(entry.payload()) instanceof LocalCommand.InstallState install
        ? List.of(forSnapshot(PartitionState.decode(install.state()).getHead()))
        : List.of();
  }

  private static DurableRange forRecord(StreamRecord record) {
    return new DurableRange(
        record.getPreviousPosition(),
        record.getEndPosition(),
        record.getEpoch(),
        record.getType() == StreamRecord.Type.FENCE,
        record.computeChecksum(),
        false);
  }

  private static DurableRange forSnapshot(StreamHead head) {
    return new DurableRange(
        0, head.position(), head.role().epoch(), head.role().fence(), head.checksum(), true);
  }
}
