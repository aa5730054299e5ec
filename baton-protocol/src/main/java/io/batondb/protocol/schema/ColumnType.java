package io.batondb.protocol.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.Locale;

/** The type of a column, and the Java class of its values. */
public enum ColumnType {
  TEXT(String.class),
  BIGINT(Long.class),
  DOUBLE(Double.class),
  BOOLEAN(Boolean.class),
  /** Microsecond precision. */
  TIMESTAMP(Instant.class),
  BLOB(byte[].class);

  private final Class<?> valueClass;

  ColumnType(Class<?> valueClass) {
    this.valueClass = valueClass;
  }

  public Class<?> getValueClass() {
    return valueClass;
  }

  /** Returns whether the empty text is a value of this type. */
  public boolean hasEmptyValue() {
    return this == TEXT || this == BLOB;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
