package io.batondb.protocol.routing;

import io.batondb.protocol.cluster.RoleRecord;

/**
 * Where an attempt goes, and the knowledge that the choice was based on.
 *
 * @param sessionCount how often {@code connection} had been established
 * @param term the highest announced term of the partition, or 0 unless the destination is a leader
 */
record Route(ServerConnection connection, int sessionCount, RoleRecord roles, long term) {
  /** Returns whether a role record or a leader has been pushed since {@code earlier} was chosen. */
  boolean isNewerThan(Route earlier) {
    return roles.version() != earlier.roles.version() || term != earlier.term;
  }

  boolean hasSameServer(Route other) {
    return connection.equals(other.connection);
  }
}
