package io.batondb.verification.simulation.storage;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One mutation, with the version and the stream position that rank it. {@code value} is null for a
 * tombstone.
 */
@SuppressWarnings("ArrayRecordComponent") // Equality compares the contents.
public record StoredRow(
    int tableId, byte[] key, byte @Nullable [] value, long version, long position) {
  /** Returns the mutations of {@code batch}. */
  public static List<StoredRow> parseBatch(RowBatch batch) {
    var rows = new ArrayList<StoredRow>();
    for (RowBlock.Reader reader = batch.rows().createReader(); reader.advance(); ) {
      rows.add(
          new StoredRow(
              batch.tableId(),
              reader.copyKey(),
              reader.copyValue(),
              reader.getVersion(batch.version()),
              batch.getPosition(rows.size())));
    }
    return rows;
  }

  /** Returns what a snapshot preserves of this row. */
  public StoredRow withoutPosition() {
    return new StoredRow(tableId, key, value, version, 0);
  }

  /** Returns what {@code retention} leaves of this mutation, or null. */
  @Nullable StoredRow applyRetention(Retention retention) {
    long expiryMicros = ExpiryRule.NEVER;
    ExpiryRule rule = retention.rule();
    if (rule != null) {
      byte[] payload = value == null ? new byte[0] : value;
      expiryMicros = rule.getExpiryMicros(version, key, 0, payload, 0, payload.length);
    }
    return switch (retention.getVisibility(value == null, version, expiryMicros)) {
      case ROW -> this;
      case TOMBSTONE -> new StoredRow(tableId, key, null, version, position);
      case ABSENT -> null;
    };
  }

  boolean outranks(StoredRow other) {
    return version != other.version ? version > other.version : position > other.position;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredRow row
        && tableId == row.tableId
        && version == row.version
        && position == row.position
        && Arrays.equals(key, row.key)
        && Arrays.equals(value, row.value);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(position + version);
  }

  @Override
  public String toString() {
    return "row(tableId=%d, key=%s, value=%s, version=%d, position=%d)"
        .formatted(
            tableId,
            HexFormat.of().formatHex(key),
            value == null ? null : HexFormat.of().formatHex(value),
            version,
            position);
  }
}
