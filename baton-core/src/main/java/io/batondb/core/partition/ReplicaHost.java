package io.batondb.core.partition;

import io.batondb.core.link.RouterPool;
import io.batondb.core.snapshot.SnapshotSlots;
import io.batondb.protocol.cluster.RoleChange;

/** The server-wide services that a {@link Replica} uses. */
interface ReplicaHost {
  /** Asks for {@link Replica#flush} at the end of this event loop iteration. */
  void requestFlush(Replica replica);

  /** Asks for {@link Replica#shipRecords} after the ship interval. */
  void requestShipping();

  void onElected(int partition, long term);

  /**
   * Called when a leader of the Standby has applied the fence of {@code epoch}, and again while it
   * may matter.
   */
  void onDrained(long epoch, RoleChange.Watermark watermark);

  RoleRecordCheck getRoleRecordCheck();

  RouterPool getRouterPool();

  SnapshotSlots getSnapshotSlots();

  /** Saves the states of all replicas soon, and then runs {@code onSaved}. */
  void requestSave(Runnable onSaved);
}
