package io.batondb.verification.simulation.workload;

import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The key of a row in the one table that all workloads share. */
public record RowKey(String parcel, long hop) {
  public static final String TABLE = "scans";
  public static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel", ColumnType.TEXT),
              new Column("hop", ColumnType.BIGINT),
              new Column("value", ColumnType.TEXT)),
          "parcel",
          List.of("hop"));
  static final int HOP_COUNT = 3;
  private static final int PARCEL_COUNT = 32;
  private static final RowCodec CODEC = new RowCodec(SCHEMA);

  /** Returns a random key. A few parcels are far busier than the rest. */
  static RowKey drawKey(RandomGenerator random) {
    return new RowKey(
        "p" + random.nextInt(1 + random.nextInt(1 + random.nextInt(PARCEL_COUNT))),
        random.nextInt(HOP_COUNT));
  }

  /** Returns one key of each partition. */
  public static List<RowKey> listKeysByPartition(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition ->
            Stream.iterate(0, number -> number + 1)
                .map(number -> new RowKey("p" + number, 0))
                .filter(key -> key.getPartition(partitionCount) == partition)
                .findFirst()
                .orElseThrow())
        .toList();
  }

  /** Returns the name of the key of a stored row, and its value, which is null for a tombstone. */
  public static Entry decodeEntry(StoredRow row) {
    var block = new RowBlock.Builder();
    block.add(row.key(), row.value(), RowBlock.NO_VERSION);
    return decodeEntries(block.build()).getFirst();
  }

  static List<Entry> decodeEntries(RowBlock rows) {
    var entries = new ArrayList<Entry>();
    for (RowBlock.Reader reader = rows.createReader(); reader.advance(); ) {
      entries.add(toEntry(CODEC.decodeRow(rows.data(), reader)));
    }
    return entries;
  }

  static Entry toEntry(Map<String, @Nullable Object> row) {
    return new Entry(
        new RowKey(
                (String) Objects.requireNonNull(row.get("parcel")),
                (Long) Objects.requireNonNull(row.get("hop")))
            .getName(),
        (String) row.get("value"));
  }

  /** A key and a value, in the terms of the history. */
  public record Entry(String key, @Nullable String value) {}

  /** Returns the key in the terms of the history. */
  public String getName() {
    return parcel + "/" + hop;
  }

  int getPartition(int partitionCount) {
    return RowKeys.getPartition(CODEC.encodeKey(toColumns()), 0, partitionCount);
  }

  Map<String, Object> toColumns() {
    return Map.of("parcel", parcel, "hop", hop);
  }

  Map<String, Object> toRow(Write write) {
    return Map.of("parcel", parcel, "hop", hop, "value", write.getValue());
  }

  RowRange createParcelRange() {
    return CODEC.createRange(parcel, List.of(), List.of(), false);
  }

  void encodeWrite(Write write, RowBlock.Builder rows) {
    rows.add(
        CODEC.encodeKey(toColumns()),
        write.isDelete() ? null : CODEC.encodeValue(toRow(write)),
        RowBlock.NO_VERSION);
  }

  RowBlock encodeWrite(Write write) {
    var rows = new RowBlock.Builder();
    encodeWrite(write, rows);
    return rows.build();
  }
}
