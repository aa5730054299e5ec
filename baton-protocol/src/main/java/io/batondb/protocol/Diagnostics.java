package io.batondb.protocol;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Renders untrusted values for error messages. */
public final class Diagnostics {
  private static final int MAX_CODE_POINTS = 80;
  private static final int MAX_LIST_LENGTH = 400;

  private Diagnostics() {}

  /** Returns {@code value} quoted, on one line, and truncated if it is long. */
  public static String describeValue(@Nullable Object value) {
    if (value == null) {
      return "null";
    }
    if (value instanceof byte[] bytes) {
      return "byte[" + bytes.length + "]";
    }
    int[] codePoints = value.toString().codePoints().limit(MAX_CODE_POINTS + 1).toArray();
    var result = new StringBuilder("'");
    for (int index = 0; index < Math.min(codePoints.length, MAX_CODE_POINTS); index++) {
      int codePoint = codePoints[index];
      if (Character.isISOControl(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE) {
        result.append("\\u%04x".formatted(codePoint));
      } else {
        result.appendCodePoint(codePoint);
      }
    }
    return result.append(codePoints.length > MAX_CODE_POINTS ? "...'" : "'").toString();
  }

  /** Returns the names of the first {@code items}, and the number of those that do not fit. */
  public static <T> String describeNames(List<T> items, Function<T, String> getName) {
    var names = new StringJoiner(", ", "[", "]");
    int count = 0;
    while (count < items.size() && names.length() < MAX_LIST_LENGTH) {
      names.add(getName.apply(items.get(count++)));
    }
    return count == items.size()
        ? names.toString()
        : names + " and " + (items.size() - count) + " more";
  }
}
