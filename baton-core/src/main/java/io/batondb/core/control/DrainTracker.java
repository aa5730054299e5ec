package io.batondb.core.control;

import io.batondb.core.peer.PeerMessage;
import io.batondb.protocol.cluster.RoleChange;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the partitions in which the Standby has committed and applied the latest fence. */
public final class DrainTracker {
  private final SortedMap<Integer, RoleChange.Watermark> watermarks = new TreeMap<>();
  private long epoch;

  /** A drained partition stays drained, so a late or repeated notice is still valid. */
  public void recordDrain(PeerMessage.DrainNotice notice) {
    if (notice.epoch() > epoch) {
      epoch = notice.epoch();
      watermarks.clear();
    }
    if (notice.epoch() == epoch) {
      notice.partitions().forEach(watermark -> watermarks.put(watermark.partition(), watermark));
    }
  }

  /** Returns the watermarks of the partitions that are drained in exactly {@code fenceEpoch}. */
  List<RoleChange.Watermark> getWatermarks(long fenceEpoch) {
    return fenceEpoch == epoch ? List.copyOf(watermarks.values()) : List.of();
  }
}
