package io.batondb.core.partition.snapshot;

import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.Keyspaces;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.raft.LogPoint;
import io.batondb.raft.Membership;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything of a snapshot but the rows. It is sent with the first page of its state, after the
 * other ones.
 *
 * @param point the sender's last applied entry; of use only inside its cluster
 * @param recoveredIndex see {@link AppliedLog#getRecoveredIndex}
 * @param copiedPosition see {@link Keyspaces#getCopiedPosition}
 * @param membership the encoded members at {@code point}
 * @param state the encoded {@link PartitionState}
 * @param stagedTables the tables of the sender's staged keyspace, or null if it has none
 * @param suspension of use only inside the sender's cluster
 */
record SnapshotHeader(
    LogPoint point,
    long recoveredIndex,
    long copiedPosition,
    byte[] membership,
    EncodedState state,
    List<Integer> tables,
    @Nullable List<Integer> stagedTables,
    @Nullable Suspension suspension) {
  /** A segment is one table of the live or of the staged keyspace. */
  boolean isEnd(SnapshotCursor cursor) {
    return cursor.segment() >= tables.size() + (stagedTables == null ? 0 : stagedTables.size());
  }

  SnapshotHeader withState(EncodedState next) {
    return new SnapshotHeader(
        point, recoveredIndex, copiedPosition, membership, next, tables, stagedTables, suspension);
  }

  Membership decodeMembership() {
    return Membership.readFrom(ByteBuffer.wrap(membership));
  }

  boolean isStaged(int segment) {
    return segment >= tables.size();
  }

  int getTableId(int segment) {
    return isStaged(segment)
        ? Objects.requireNonNull(stagedTables).get(segment - tables.size())
        : tables.get(segment);
  }
}
