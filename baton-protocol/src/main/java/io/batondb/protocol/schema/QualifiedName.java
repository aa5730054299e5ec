package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A table's name in CQL. The table {@code K.T} of the catalog is {@code T} in the keyspace {@code
 * K}. Any other table has its whole name in {@link #DEFAULT_KEYSPACE}.
 */
public record QualifiedName(String keyspace, String table) {
  public static final String DEFAULT_KEYSPACE = "baton";

  public static final Set<String> SYSTEM_KEYSPACES =
      Set.of("system", "system_schema", "system_virtual_schema");

  /** The names of the tables that a restore is filling begin with this and a dot. */
  public static final String STAGING_KEYSPACE = "restoring";

  private static final Pattern KEYSPACE = Pattern.compile("\\w{1,48}");

  /** Returns the CQL name of the catalog's table {@code name}. */
  public static QualifiedName fromCatalogName(String name) {
    int dotIndex = name.indexOf('.');
    return dotIndex > 0 && dotIndex < name.length() - 1 && isCreatable(name.substring(0, dotIndex))
        ? new QualifiedName(name.substring(0, dotIndex), name.substring(dotIndex + 1))
        : new QualifiedName(DEFAULT_KEYSPACE, name);
  }

  public String toCatalogName() {
    return keyspace.equals(DEFAULT_KEYSPACE) ? table : keyspace + "." + table;
  }

  /** Throws INVALID_REQUEST unless {@code keyspace} can be created and dropped. */
  public static void validateKeyspace(String keyspace) {
    if (keyspace == null || !isCreatable(keyspace)) {
      throw BatonException.invalid(
          "invalid keyspace name %s: expected 1 to 48 ASCII letters, digits or '_', and not a built-in keyspace",
          Diagnostics.describeValue(keyspace));
    }
  }

  private static boolean isCreatable(String keyspace) {
    return KEYSPACE.matcher(keyspace).matches()
        && !keyspace.equals(DEFAULT_KEYSPACE)
        && !keyspace.equals(STAGING_KEYSPACE)
        && !SYSTEM_KEYSPACES.contains(keyspace);
  }
}
