package io.batondb.protocol;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks the names of tables, columns, loads, clusters, servers and switchovers. A valid name is
 * safe as a ZooKeeper path segment, a URL path segment and a file name.
 */
public final class Names {
  public static final int MAX_LENGTH = 128;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]*");

  private Names() {}

  /**
   * Checks {@code name}.
   *
   * @param kind what the name identifies, for the message, such as {@code "table"}
   * @throws BatonException if it is null or invalid
   */
  public static void validate(String kind, @Nullable String name) {
    if (name == null || name.length() > MAX_LENGTH || !NAME.matcher(name).matches()) {
      throw BatonException.invalid(
          "invalid %s name %s: expected 1 to %d ASCII letters, digits, '_', '-' or '.', not starting with '-' or '.'",
          kind, Diagnostics.describeValue(name), MAX_LENGTH);
    }
  }
}
