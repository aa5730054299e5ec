package io.batondb.protocol.message;

import io.batondb.protocol.Permission;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a writer. Each partition keeps one cursor per producer.
 *
 * @param high for {@link Kind#CLIENT}, the creation time in milliseconds; else half of a hash
 */
public record ProducerId(Kind kind, long high, long low) {
  /**
   * The write path, with the policy that producers and servers share. The ordinal is stored in the
   * stream, so constants are only ever appended.
   */
  public enum Kind {
    /** A client library instance or a server's HTTP gateway. */
    CLIENT(Permission.WRITE, Duration.ofHours(1)),
    /** An HTTP caller that sends {@code Baton-Producer}. */
    NAMED(Permission.WRITE, Duration.ofDays(1)),
    LOAD(Permission.LOAD, Duration.ofDays(30)),
    INBOUND(Permission.LOAD, Duration.ofDays(30));

    private final Permission permission;
    private final long retentionMillis;

    Kind(Permission permission, Duration retention) {
      this.permission = permission;
      retentionMillis = retention.toMillis();
    }

    /** Returns the permission that a write needs. */
    public Permission getPermission() {
      return permission;
    }

    /**
     * Returns whether the producer supplies row versions, and yields to applications under
     * pressure.
     */
    public boolean isBulk() {
      return permission == Permission.LOAD;
    }

    /** Returns how long the cursor of an idle producer is kept. */
    public long getRetentionMillis() {
      return retentionMillis;
    }
  }

  public static ProducerId forClient(long createdAtMillis, RandomGenerator random) {
    return new ProducerId(Kind.CLIENT, createdAtMillis, random.nextLong());
  }

  public static ProducerId forName(String name) {
    return hashName(Kind.NAMED, name);
  }

  public static ProducerId forLoad(int tableId, String loadId) {
    return hashName(Kind.LOAD, tableId + "/" + loadId);
  }

  public static ProducerId forInboundLink(
      String sourcePairId, int sourcePartition, int sourceTableId, int targetTableId) {
    return hashName(
        Kind.INBOUND,
        sourcePairId + "/" + sourcePartition + "/" + sourceTableId + "/" + targetTableId);
  }

  /** Returns the partition that keeps the content hash of every chunk of this load. */
  public int getAnchorPartition(int partitionCount) {
    return Math.floorMod(low, partitionCount);
  }

  /** Each write has several map operations, and a record's own methods call method handles. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ProducerId id && low == id.low && high == id.high && kind == id.kind;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(31 * high + low);
  }

  private static ProducerId hashName(Kind kind, String name) {
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return new ProducerId(kind, hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
