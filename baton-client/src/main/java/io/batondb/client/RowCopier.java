package io.batondb.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies an operation's arguments, so that the caller may reuse them, and estimates the memory that
 * the copies take.
 */
final class RowCopier {
  private static final int OPERATION_OVERHEAD_BYTES = 256;
  private static final int ROW_OVERHEAD_BYTES = 256;
  private static final int COLUMN_OVERHEAD_BYTES = 48;

  private long byteCount = OPERATION_OVERHEAD_BYTES;

  long getByteCount() {
    return byteCount;
  }

  Map<String, ?> copyRow(Map<String, ?> row) {
    Map<String, @Nullable Object> copy = new HashMap<>(row.size() * 2);
    row.forEach((column, value) -> copy.put(column, value == null ? null : copyValue(value)));
    byteCount += ROW_OVERHEAD_BYTES + (long) COLUMN_OVERHEAD_BYTES * copy.size();
    return copy;
  }

  /** Counts {@code row}, which is a copy already. */
  void countRow(Map<String, ?> row) {
    for (Object value : row.values()) {
      byteCount += COLUMN_OVERHEAD_BYTES + countValueBytes(value);
    }
  }

  /** A condition has copied its values already. */
  RowWrite copyWrite(RowWrite write) {
    countRow(write.condition().columns());
    for (Condition.Comparison comparison : write.condition().comparisons()) {
      comparison
          .values()
          .forEach(value -> byteCount += COLUMN_OVERHEAD_BYTES + countValueBytes(value));
    }
    return new RowWrite(write.kind(), copyRow(write.row()), write.condition());
  }

  KeyRange copyRange(KeyRange range) {
    byteCount += ROW_OVERHEAD_BYTES;
    return new KeyRange(
        range.partitionKey() instanceof List<?> values
            ? copyValues(values)
            : copyValue(range.partitionKey()),
        copyValues(range.fromInclusive()),
        copyValues(range.fromExclusive()),
        copyValues(range.toExclusive()),
        copyValues(range.toInclusive()),
        range.reverse());
  }

  private List<Object> copyValues(List<?> values) {
    return values.stream().map(this::copyValue).toList();
  }

  private Object copyValue(Object value) {
    byteCount += countValueBytes(value);
    return value instanceof byte[] bytes ? bytes.clone() : value;
  }

  private static int countValueBytes(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return bytes.length;
    }
    return value instanceof String text ? text.length() : 0;
  }
}
