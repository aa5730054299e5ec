package io.batondb.core.partition.stream;

import io.batondb.protocol.message.ProducerId;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The version of each recent activation that had no drain before it, and so may have lost rows. */
public final class CutVersions {
  private final NavigableMap<Long, Long> versionsByEpoch = new TreeMap<>();

  void addCut(long epoch, long version) {
    versionsByEpoch.put(epoch, version);
  }

  /** Removes the cuts for which a loss report no longer consults the cursors. */
  void removeExpired(long timeMillis) {
    long cutoffMillis = timeMillis - ProducerId.Kind.LOAD.getRetentionMillis();
    versionsByEpoch.values().removeIf(version -> version / 1000 < cutoffMillis);
  }

  /**
   * Returns whether {@code load} wrote after a cut with a version from before it. Only its cursor
   * then shows whether it has overwritten a lost row of the same version.
   */
  public boolean mayTieWithLostRow(Cursor load) {
    Map.Entry<Long, Long> cut = versionsByEpoch.floorEntry(load.receipt().epoch());
    return cut != null && load.receipt().version() <= cut.getValue();
  }

  void writeTo(ByteBuf output) {
    output.writeInt(versionsByEpoch.size());
    versionsByEpoch.forEach((epoch, version) -> output.writeLong(epoch).writeLong(version));
  }

  void readFrom(ByteBuf input) {
    for (int count = input.readInt(); count > 0; count--) {
      addCut(input.readLong(), input.readLong());
    }
  }
}
