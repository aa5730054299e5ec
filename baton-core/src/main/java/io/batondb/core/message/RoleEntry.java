package io.batondb.core.message;

/**
 * An {@code Activate} or {@code Fence} record of a stream: the partition's own role.
 *
 * @param cluster the cluster that {@code epoch} names
 */
public record RoleEntry(long position, long epoch, String cluster, boolean fence) {
  /** The role of an empty stream. No cluster owns it, and any epoch may follow. */
  public static final RoleEntry NONE = new RoleEntry(0, 0, "", true);

  /** Returns whether rows of {@code writeEpoch} may follow. */
  public boolean isOpen(long writeEpoch) {
    return !fence && epoch == writeEpoch;
  }
}
