package io.batondb.core.partition.snapshot;

import io.batondb.core.port.RunImport;

/** Decides whether one snapshot is accepted, and installs it. */
interface SnapshotSink {
  /** Returns whether the snapshot is accepted. It precedes all other calls. */
  boolean acceptHeader(SnapshotHeader header);

  /** Returns false if the replica has the runs already, and has lacked only the header. */
  default boolean needsRuns() {
    return true;
  }

  /** Returns whether every sender has the same runs, so that none is worth waiting for. */
  default boolean isRelay() {
    return false;
  }

  /** Returns the lowest position of the rows that are needed, or 0 if all are. */
  long getMinPosition();

  /** Returns whether the copy is for a server that has no vote in the partition. */
  boolean isForNewReplica();

  /**
   * Is called once the space for the runs is reserved.
   *
   * @param minPosition that of the runs: {@link #getMinPosition}, or 0
   */
  void beginRuns(long minPosition);

  /** Returns whether the snapshot may still be installed. */
  boolean isValid();

  /** Returns whether {@link #installRuns} may be called now. */
  default boolean isReady() {
    return true;
  }

  /**
   * Takes over {@code runs}, which are synced. {@code onFinished} runs once the snapshot is
   * installed, or has become invalid.
   */
  void installRuns(RunImport runs, Runnable onFinished);

  /** Returns false if the replica needs the same snapshot again. */
  boolean isInstalled();
}
