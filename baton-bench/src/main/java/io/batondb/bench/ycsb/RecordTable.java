package io.batondb.bench.ycsb;

import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * YCSB's records in tables with one blob column per field. A table is ordered only within a
 * partition key, so the partition key is one of {@code bucketCount} hash buckets, the sort key is
 * the record's key, and a scan merges all buckets.
 */
record RecordTable(BatonClient client, List<String> fieldNames, int bucketCount) {
  private static final String BUCKET = "bucket";
  private static final String KEY = "record_key";

  RecordTable {
    if (bucketCount < 1) {
      throw BatonException.invalid("baton.bucketcount=%d must be positive", bucketCount);
    }
  }

  void createTable(String table) {
    var columns =
        new ArrayList<>(
            List.of(new Column(BUCKET, ColumnType.BIGINT), new Column(KEY, ColumnType.TEXT)));
    fieldNames.forEach(name -> columns.add(new Column(name, ColumnType.BLOB)));
    client.createTable(table, new TableSchema(columns, BUCKET, List.of(KEY)));
  }

  Optional<Map<String, byte[]>> readRecord(String table, String key) {
    return client.get(table, createKey(key)).map(this::extractFields);
  }

  void writeRecord(String table, String key, Map<String, byte[]> fields) {
    var row = new HashMap<>(createKey(key));
    row.putAll(fields);
    client.put(table, row);
  }

  void deleteRecord(String table, String key) {
    client.delete(table, createKey(key));
  }

  /** Returns the first {@code recordCount} records from {@code startKey}, in key order. */
  List<Map<String, byte[]>> scanRecords(String table, String startKey, int recordCount) {
    List<CompletableFuture<List<Map<String, @Nullable Object>>>> buckets =
        IntStream.range(0, bucketCount)
            .mapToObj(bucket ->
                readBucket(table, KeyRange.of(bucket).withFrom(startKey), recordCount, null))
            .toList();
    return buckets.stream()
        .flatMap(bucket -> bucket.join().stream())
        .sorted(Comparator.comparing(row -> String.valueOf(row.get(KEY))))
        .limit(recordCount)
        .map(this::extractFields)
        .toList();
  }

  private CompletableFuture<List<Map<String, @Nullable Object>>> readBucket(
      String table, KeyRange range, int rowCount, @Nullable String pageToken) {
    ReadOptions options =
        ReadOptions.STRONG
            .withLimit(Math.min(rowCount, Limits.MAX_PAGE_ROWS))
            .withPageToken(pageToken);
    return client
        .queryAsync(table, range, options)
        .thenCompose(page ->
            page.rows().size() == rowCount || page.nextPageToken() == null
                ? CompletableFuture.completedFuture(page.rows())
                : readBucket(table, range, rowCount - page.rows().size(), page.nextPageToken())
                    .thenApply(
                        rest -> Stream.concat(page.rows().stream(), rest.stream()).toList()));
  }

  private Map<String, Object> createKey(String key) {
    return Map.of(BUCKET, Math.floorMod(key.hashCode(), bucketCount), KEY, key);
  }

  private Map<String, byte[]> extractFields(Map<String, @Nullable Object> row) {
    var fields = new HashMap<String, byte[]>();
    for (String name : fieldNames) {
      if (row.get(name) instanceof byte[] value) {
        fields.put(name, value);
      }
    }
    return fields;
  }
}
