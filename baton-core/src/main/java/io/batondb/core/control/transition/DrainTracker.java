package io.batondb.core.control.transition;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the partitions in which the Standby has committed and applied the latest fence. */
public final class DrainTracker {
  private final SortedMap<Integer, RoleChange.Watermark> watermarks = new TreeMap<>();
  private long epoch;
  private long recoveryVersion;

  /**
   * A drained partition stays drained until a recovery replaces its group, so a late or repeated
   * notice is still valid.
   */
  public void recordDrain(PeerMessage.DrainNotice notice) {
    if (notice.epoch() > epoch
        || (notice.epoch() == epoch && notice.recoveryVersion() > recoveryVersion)) {
      recoveryVersion = notice.recoveryVersion();
      epoch = notice.epoch();
      watermarks.clear();
    }
    if (notice.epoch() == epoch && notice.recoveryVersion() == recoveryVersion) {
      notice.partitions().forEach(watermark -> watermarks.put(watermark.partition(), watermark));
    }
  }

  /**
   * Returns the watermarks if {@code partitionCount} partitions are drained in the epoch and the
   * groups of {@code roles}, else none.
   */
  List<RoleChange.Watermark> getWatermarks(RoleRecord roles, int partitionCount) {
    return watermarks.size() == partitionCount
            && roles.epoch() == epoch
            && roles.recoveryVersion() == recoveryVersion
        ? List.copyOf(watermarks.values())
        : List.of();
  }
}
