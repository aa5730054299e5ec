package io.batondb.producer;

import io.batondb.protocol.cluster.RoleRecord;

/**
 * Where an attempt goes, and the knowledge that the choice was based on.
 *
 * @param sessionCount how often {@code connection} had been established
 * @param term the highest announced term of the partition, or 0 unless the destination is a leader
 * @param writeEpoch the epoch of a write on this route; while no cluster is Active, the one that is
 *     expected next
 * @param relayed whether the server is asked to forward the request to the partition's leader
 */
record Route(
    ServerConnection connection,
    int sessionCount,
    RoleRecord roles,
    long term,
    long writeEpoch,
    boolean relayed) {
  Route(ServerConnection connection, RoleRecord roles, long term, boolean relayed) {
    this(
        connection,
        connection.getSessionCount(),
        roles,
        term,
        roles.getActive() == null ? roles.epoch() + 1 : roles.epoch(),
        relayed);
  }

  boolean awaitsPromotion() {
    return writeEpoch > roles.epoch();
  }

  /** Returns whether a role record or a leader has been pushed since {@code earlier} was chosen. */
  boolean isNewerThan(Route earlier) {
    return roles.version() != earlier.roles.version() || term != earlier.term;
  }

  /** An attempt that was relayed in another term went to another leader. */
  boolean hasSameServer(Route other) {
    return connection.equals(other.connection)
        && (term == other.term || !(relayed || other.relayed));
  }
}
