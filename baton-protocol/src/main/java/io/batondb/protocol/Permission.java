package io.batondb.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a certificate may do in one pair. */
public enum Permission {
  /**
   * Read the status, the schemas and the metrics, but no rows. Every other permission includes it.
   */
  MONITOR,
  READ,
  /** Put and delete rows. */
  WRITE,
  /** Run bulk loads and inbound links, which choose their row versions. */
  LOAD,
  /** Change roles, tables, links and membership. */
  ADMIN,
  /** Be a server of the pair. Includes all the above. */
  SERVER,
  /** Be a member of the pair's role store. */
  ROLE_STORE;

  /** Returns the permission whose {@link #toString} is {@code name}, if there is one. */
  public static Optional<Permission> find(String name) {
    return Stream.of(values()).filter(permission -> permission.toString().equals(name)).findFirst();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
