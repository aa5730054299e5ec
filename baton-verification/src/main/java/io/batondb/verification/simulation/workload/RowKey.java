package io.batondb.verification.simulation.workload;

import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.storage.StoredRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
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
  private static final double DELETE_PROBABILITY = 0.2;
  private static final int PARCEL_COUNT = 32;
  private static final RowCodec CODEC = new RowCodec(SCHEMA);

  /** Returns a random key. A few parcels are far busier than the rest. */
  public static RowKey drawKey(RandomGenerator random) {
    return new RowKey(
        "p" + random.nextInt(1 + random.nextInt(1 + random.nextInt(PARCEL_COUNT))),
        random.nextInt(HOP_COUNT));
  }

  /** Returns every key that {@link #drawKey} can return. */
  public static List<RowKey> listKeys() {
    return IntStream.range(0, PARCEL_COUNT * HOP_COUNT)
        .mapToObj(index -> new RowKey("p" + index / HOP_COUNT, index % HOP_COUNT))
        .toList();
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
    if (RangeKeys.isRangeKey(row.key(), 0)) {
      byte[] prefix = RangeKeys.createRowPrefix(row.key(), 0);
      return createRangeEntry(
          new String(prefix, Short.BYTES, prefix.length - Short.BYTES, StandardCharsets.UTF_8));
    }
    return decodeEntries(RowBlock.forMutation(row.key(), row.value())).getFirst();
  }

  /** Returns what stands for any range delete of {@code parcel}. No row has its key. */
  public static Entry createRangeEntry(String parcel) {
    return new Entry(new RowKey(parcel, -1).getName(), null);
  }

  public static List<Entry> decodeEntries(RowBlock rows) {
    var entries = new ArrayList<Entry>();
    for (RowBlock.Reader reader = rows.createReader(); reader.advance(); ) {
      entries.add(toEntry(CODEC.decodeRow(rows.data(), reader)));
    }
    return entries;
  }

  public static Entry toEntry(Map<String, @Nullable Object> row) {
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

  /** Reverses {@link #getName}. */
  public static RowKey parseName(String name) {
    int separatorIndex = name.lastIndexOf('/');
    return new RowKey(
        name.substring(0, separatorIndex), Long.parseLong(name.substring(separatorIndex + 1)));
  }

  public int getPartition(int partitionCount) {
    return RowKeys.getPartition(CODEC.encodeKey(toColumns()), 0, partitionCount);
  }

  public Map<String, Object> toColumns() {
    return Map.of("parcel", parcel, "hop", hop);
  }

  public Map<String, Object> toRow(Write write) {
    return Map.of("parcel", parcel, "hop", hop, "value", write.getValue());
  }

  public RowRange createParcelRange() {
    return CODEC.createRange(parcel, List.of(), List.of(), false);
  }

  void encodeWrite(Write write, RowBlock.Builder rows) {
    rows.add(
        CODEC.encodeKey(toColumns()),
        write.isDelete() ? null : CODEC.encodeValue(toRow(write)),
        RowBlock.NO_VERSION);
  }

  public RowBlock encodeWrite(Write write) {
    var rows = new RowBlock.Builder();
    encodeWrite(write, rows);
    return rows.build();
  }

  /** Records a put or, less often, a delete of this key that is about to be sent. */
  public Write beginRandomWrite(Writer writer, RandomGenerator random) {
    return random.nextDouble() < DELETE_PROBABILITY
        ? writer.beginDelete(getName())
        : writer.beginPut(getName());
  }

  /** Records a read of all rows of this key's parcel, absent ones included. */
  public void recordParcelRead(
      History history, long invokedAt, List<Entry> entries, Consistency consistency) {
    var values = new HashMap<String, @Nullable String>();
    entries.forEach(entry -> values.put(entry.key(), entry.value()));
    for (int parcelHop = 0; parcelHop < HOP_COUNT; parcelHop++) {
      String name = new RowKey(parcel, parcelHop).getName();
      history.recordRead(invokedAt, name, values.remove(name), consistency);
    }
    if (!values.isEmpty()) {
      throw new AssertionError("a read of parcel=%s returned rows=%s".formatted(parcel, values));
    }
  }
}
