package io.batondb.core.partition.snapshot;

import io.batondb.core.message.SnapshotCursor;

/**
 * How far a snapshot has been stored. The Standby appends it to its log every few pages, so that
 * its next leader continues there.
 *
 * @param serverId the sender
 * @param cursor the rows before it are staged, and no row of another snapshot is
 * @param durationMillis the time that the transfer has taken so far
 */
record StagingProgress(
    int serverId,
    long snapshotId,
    long minPosition,
    SnapshotCursor cursor,
    long storedBytes,
    long durationMillis) {}
