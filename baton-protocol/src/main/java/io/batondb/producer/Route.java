package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.ClusterRead;
import io.batondb.protocol.message.ReadRequest;
import org.jspecify.annotations.Nullable;

/**
 * Where an attempt goes, and the knowledge that the choice was based on.
 *
 * @param sessionCount how often {@code connection} had been established
 * @param term the highest announced term of the partition, or 0 unless the destination is a leader
 * @param writeEpoch the epoch of a write on this route; while no cluster is Active, the one that is
 *     expected next
 * @param relayed whether the server is asked to forward the request to the partition's leader
 * @param gateway whether the server is a gateway, which finds the leader and the epoch by itself.
 *     Then {@code term} counts the changes of the gateway.
 * @param readCluster the cluster to which a gateway must send a stale read, or null for either
 */
record Route(
    ServerConnection connection,
    int sessionCount,
    RoleRecord roles,
    long term,
    long writeEpoch,
    boolean relayed,
    boolean gateway,
    @Nullable String readCluster) {

  Route(ServerConnection connection, RoleRecord roles, long term, boolean relayed) {
    this(
        connection,
        connection.getSessionCount(),
        roles,
        term,
        getWriteEpoch(roles),
        relayed,
        false,
        null);
  }

  static Route throughGateway(
      ServerConnection connection, RoleRecord roles, long moveCount, @Nullable String readCluster) {
    return new Route(
        connection,
        connection.getSessionCount(),
        roles,
        moveCount,
        getWriteEpoch(roles),
        false,
        true,
        readCluster);
  }

  private static long getWriteEpoch(RoleRecord roles) {
    return roles.getActive() == null ? roles.epoch() + 1 : roles.epoch();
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

  /** Returns whether a write in flight on {@code earlier} need not be sent again on this route. */
  boolean hasSameTarget(Route earlier) {
    return hasSameServer(earlier) && (gateway || writeEpoch == earlier.writeEpoch);
  }

  /**
   * Returns whether writes in flight stay with this route's server until it refuses them. Only a
   * push or silence moves them. Hints must not: each refusal carries one, so servers with
   * contradictory hints would cause a resend of all writes per refusal, without a backoff.
   */
  boolean keepsAttempts(Route next) {
    return !next.hasSameServer(this)
        && !next.isNewerThan(this)
        && next.relayed == relayed
        && !connection.isBypassed()
        && connection.isResponsive();
  }

  /** Returns {@code request} as a gateway must get it. */
  Message addressToGateway(Message request) {
    return readCluster != null && request instanceof ReadRequest read
        ? new ClusterRead(readCluster, read)
        : request;
  }
}
