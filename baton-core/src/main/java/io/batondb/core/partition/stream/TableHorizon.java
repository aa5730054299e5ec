package io.batondb.core.partition.stream;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * How far one table's history has ended in one partition. Only a {@link HorizonChange} moves it,
 * and only a {@link RepairStep} moves it back.
 *
 * @param version rows below it are refused, and tombstones below it are invisible
 * @param reclaimVersion an earlier {@code version} that the other cluster has too; tombstones below
 *     it may be collected
 * @param reclaimTimeMillis rows with an expiry time up to this may be reclaimed. It includes the
 *     shift of a changed time to live, so a replica with an old catalog reclaims no more.
 */
public record TableHorizon(long version, long reclaimVersion, long reclaimTimeMillis) {
  public static final TableHorizon NONE = new TableHorizon(0, 0, 0);

  /** Returns what a replica may have removed from its disk under {@code rule}. */
  public Retention getReclaimable(@Nullable ExpiryRule rule) {
    return new Retention(rule, reclaimTimeMillis * 1000, reclaimVersion);
  }

  void writeTo(ByteBuf output) {
    output.writeLong(version).writeLong(reclaimVersion).writeLong(reclaimTimeMillis);
  }

  static TableHorizon readFrom(ByteBuf input) {
    return new TableHorizon(input.readLong(), input.readLong(), input.readLong());
  }
}
