package io.batondb.cql.server;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Statement;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The prepared statements of all connections. The least recently used make room, and a driver
 * prepares a missing one again by itself.
 */
final class PlanCache {
  private static final int ID_BYTES = 16;
  private static final int BYTES_PER_ENTRY = 1024;
  private static final int BYTES_PER_CHARACTER = 32;
  private static final int BYTES_PER_COLUMN = 256;

  private record Entry(Plan plan, long byteCount) {}

  private final LinkedHashMap<ByteBuffer, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final long capacityBytes;
  private long usedBytes;

  PlanCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the same id on every server. {@code keyspace} counts only where it has an effect. */
  static byte[] computeId(String text, Statement statement, String keyspace) {
    String scope =
        statement instanceof Statement.Data data ? data.listTables().toString() : keyspace;
    try {
      byte[] identity = (scope.length() + ":" + scope + text).getBytes(StandardCharsets.UTF_8);
      return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(identity), ID_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  long getUsedBytes() {
    return usedBytes;
  }

  @Nullable Plan findPlan(byte[] id) {
    Entry entry = entries.get(ByteBuffer.wrap(id));
    return entry == null ? null : entry.plan();
  }

  void putPlan(byte[] id, Plan plan, int textLength) {
    long byteCount =
        BYTES_PER_ENTRY
            + (long) BYTES_PER_CHARACTER * textLength
            + (long) BYTES_PER_COLUMN * plan.getResultColumns().size();
    if (byteCount > capacityBytes / 4) {
      throw CqlException.invalid(
          "a statement of %d characters is too large to be prepared on this server; use bind markers",
          textLength);
    }
    Entry previous = entries.put(ByteBuffer.wrap(id), new Entry(plan, byteCount));
    usedBytes += byteCount - (previous == null ? 0 : previous.byteCount());
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().byteCount();
    }
  }

  /** Removes the plans whose tables differ in {@code catalog}. */
  void removeStalePlans(Catalog catalog) {
    Set<Table> tables = new HashSet<>(catalog.tables());
    entries
        .values()
        .removeIf(entry -> {
          boolean isStale =
              entry.plan() instanceof Plan.Data data && !tables.containsAll(data.tables());
          usedBytes -= isStale ? entry.byteCount() : 0;
          return isStale;
        });
  }
}
