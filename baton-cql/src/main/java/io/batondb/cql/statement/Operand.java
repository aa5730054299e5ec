package io.batondb.cql.statement;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.value.WireValues;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value of a column in a statement.
 *
 * @param markerIndex that of its bind marker, or {@link #LITERAL}
 * @param literalValue null for a marker, and for the literal {@code null}
 */
record Operand(TableColumn column, int markerIndex, @Nullable Object literalValue) {
  static final int LITERAL = -1;

  @SuppressWarnings("ReferenceEquality") // The library marks an unset value by identity.
  static boolean isUnset(@Nullable ByteBuffer bytes) {
    return bytes == ProtocolConstants.UNSET_VALUE;
  }

  boolean isUnsetIn(List<@Nullable ByteBuffer> values) {
    return markerIndex != LITERAL && isUnset(values.get(markerIndex));
  }

  /** Returns the value, or throws INVALID if it is malformed or unset. */
  @Nullable Object evaluate(List<@Nullable ByteBuffer> values) {
    return markerIndex == LITERAL ? literalValue : decodeValue(column, values.get(markerIndex));
  }

  static @Nullable Object decodeValue(TableColumn column, @Nullable ByteBuffer bytes) {
    try {
      if (isUnset(bytes)) {
        throw CqlException.invalid("a key or a condition cannot have an unset value");
      }
      return bytes == null ? null : WireValues.decode(column.type(), bytes);
    } catch (CqlException refusal) {
      throw column.describeRefusal(refusal);
    }
  }
}
