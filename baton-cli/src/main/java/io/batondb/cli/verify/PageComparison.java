package io.batondb.cli.verify;

import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The differences between the pages that several replicas returned for one range.
 *
 * @param lastKey the last key that every page covers, or null if they all reach the end of the
 *     range
 * @param rowCount the distinct keys up to {@code lastKey}
 */
record PageComparison(byte @Nullable [] lastKey, int rowCount, List<KeyDifference> differences) {
  static final String ABSENT = "absent";

  /** The order of a partition's rows; see {@link RowRange}. */
  static final Comparator<byte[]> KEY_ORDER =
      Comparator.<byte[], Long>comparing(
              key -> RowKeys.hashPartitionKey(key, 0), Long::compareUnsigned)
          .thenComparing(Arrays::compareUnsigned);

  /** At an equal version, a tombstone is what reclaiming has left of the row. */
  private static final Comparator<StoredRow> AGE_ORDER =
      Comparator.comparingLong(StoredRow::version).thenComparing(row -> row.value() != null);

  /** The newest row of a key on any server, and a description of each server's row. */
  record KeyDifference(RestoreRowsRequest.Row newestRow, SortedMap<String, String> replicas) {
    byte[] key() {
      return newestRow.key();
    }
  }

  /** A row, or a tombstone if {@code value} is null. */
  private record StoredRow(long version, @Nullable ByteBuffer value) {
    String describe() {
      if (value == null) {
        return "deleted at version " + version;
      }
      var checksum = new CRC32C();
      checksum.update(value.duplicate());
      return "version %d, checksum %08x".formatted(version, checksum.getValue());
    }
  }

  static PageComparison comparePages(Map<String, RowPage> pagesByServer) {
    byte[] lastKey =
        pagesByServer.values().stream()
            .map(RowPage::lastKey)
            .filter(Objects::nonNull)
            .min(KEY_ORDER)
            .orElse(null);
    var rowsByKey = new TreeMap<byte[], Map<String, StoredRow>>(KEY_ORDER);
    pagesByServer.forEach((server, page) -> {
      for (RowBlock.Reader reader = page.rows().createReader(); reader.advance(); ) {
        byte[] value = reader.copyValue();
        var row =
            new StoredRow(
                reader.getVersion(RowBlock.NO_VERSION),
                value == null ? null : ByteBuffer.wrap(value));
        rowsByKey.computeIfAbsent(reader.copyKey(), _ -> new HashMap<>()).put(server, row);
      }
    });
    Map<byte[], Map<String, StoredRow>> coveredRows =
        lastKey == null ? rowsByKey : rowsByKey.headMap(lastKey, true);
    var differences = new ArrayList<KeyDifference>();
    coveredRows.forEach((key, rows) -> {
      if (rows.size() < pagesByServer.size() || Set.copyOf(rows.values()).size() > 1) {
        var replicas = new TreeMap<String, String>();
        pagesByServer.keySet().forEach(server -> replicas.put(server, ABSENT));
        rows.forEach((server, row) -> replicas.put(server, row.describe()));
        StoredRow newest = Collections.max(rows.values(), AGE_ORDER);
        byte[] value = newest.value() == null ? null : newest.value().array();
        differences.add(
            new KeyDifference(new RestoreRowsRequest.Row(key, value, newest.version()), replicas));
      }
    });
    return new PageComparison(lastKey, coveredRows.size(), differences);
  }
}
