package io.batondb.verification.history;

import io.batondb.client.Condition;
import io.batondb.client.RowWrite;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.message.RowCondition;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The expected rows of one partition key, by the value of their sort key column {@code hop}. It is
 * immutable, and shares no code with the server's decisions.
 */
record ParcelModel(@Nullable String versionColumn, Map<Object, Entry> entries) {
  static final String SORT_COLUMN = "hop";
  private static final Set<String> KEY_COLUMNS = Set.of("parcel", SORT_COLUMN);

  /** {@code row} has no null column, and is null after a delete. */
  record Entry(long version, @Nullable Map<String, Object> row, boolean isImplicit) {}

  static @Nullable Map<String, Object> removeNulls(@Nullable Map<String, ?> row) {
    if (row == null) {
      return null;
    }
    var columns = new HashMap<String, Object>(row);
    columns.values().removeIf(Objects::isNull);
    return columns;
  }

  /** Returns the row with the key of {@code key}, or null. */
  @Nullable Map<String, Object> findRow(Map<String, ?> key) {
    return getEntry(key).row();
  }

  private Entry getEntry(Map<String, ?> key) {
    return entries.getOrDefault(key.get(SORT_COLUMN), new Entry(0, null, false));
  }

  Set<Map<String, Object>> collectRows() {
    return entries.values().stream()
        .map(Entry::row)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether {@code write} passes its condition. {@code taggedRow} is the row of the
   * condition's tag.
   */
  boolean isAccepted(RowWrite write, @Nullable Map<String, Object> taggedRow, long leaderVersion) {
    Condition condition = write.condition();
    Map<String, Object> row = findRow(write.row());
    return condition.equals(Condition.NONE)
        || (condition.presence()
                != (row == null ? RowCondition.Presence.PRESENT : RowCondition.Presence.ABSENT)
            && (condition.tag() == null || Objects.equals(row, taggedRow))
            && condition.columns().entrySet().stream()
                .allMatch(column ->
                    Objects.equals(
                        row == null ? null : row.get(column.getKey()), column.getValue()))
            && condition.comparisons().stream().allMatch(comparison -> isSatisfied(comparison, row))
            && createEntry(write, leaderVersion).version() >= getEntry(write.row()).version());
  }

  /** The compared columns have ASCII text. */
  private static boolean isSatisfied(
      Condition.Comparison comparison, @Nullable Map<String, Object> row) {
    var text = (String) (row == null ? null : row.get(comparison.column()));
    List<?> values = comparison.values();
    return switch (comparison.operator()) {
      case EQUAL -> values.contains(text);
      case NOT_EQUAL -> !values.contains(text);
      case LESS -> text != null && text.compareTo((String) values.getFirst()) < 0;
      case LESS_OR_EQUAL -> text != null && text.compareTo((String) values.getFirst()) <= 0;
      case GREATER -> text != null && text.compareTo((String) values.getFirst()) > 0;
      case GREATER_OR_EQUAL -> text != null && text.compareTo((String) values.getFirst()) >= 0;
    };
  }

  /** Returns the model after {@code write}, whose condition has held. */
  ParcelModel applyWrite(RowWrite write, long leaderVersion) {
    Entry entry = createEntry(write, leaderVersion);
    if (versionColumn != null && entry.version() < getEntry(write.row()).version()) {
      return this;
    }
    var next = new HashMap<>(entries);
    next.put(Objects.requireNonNull(write.row().get(SORT_COLUMN)), entry);
    return new ParcelModel(versionColumn, next);
  }

  private Entry createEntry(RowWrite write, long leaderVersion) {
    Entry previous = getEntry(write.row());
    var row = new HashMap<String, @Nullable Object>();
    if (write.kind() != RowWrite.Kind.PUT && previous.row() != null) {
      row.putAll(previous.row());
    }
    row.putAll(write.row());
    row.values().removeIf(Objects::isNull);
    boolean isImplicit =
        write.kind() == RowWrite.Kind.IMPLICIT_PATCH
            && (previous.row() == null || previous.isImplicit());
    if (write.kind() == RowWrite.Kind.DELETE
        || (isImplicit && KEY_COLUMNS.containsAll(row.keySet()))) {
      return new Entry(leaderVersion, null, false);
    }
    return new Entry(
        row.get(versionColumn) instanceof Instant time ? Timestamps.toMicros(time) : leaderVersion,
        removeNulls(row),
        isImplicit);
  }
}
