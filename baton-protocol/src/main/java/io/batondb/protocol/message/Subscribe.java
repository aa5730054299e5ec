package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * The first message of a client's connection. The server sends the role record, topology and
 * catalog unless the client has them already, and a {@link LeaderUpdate}; then it sends each again
 * when it changes, but for the topology only a {@link TopologyNotice}. A client may subscribe
 * again. A server of another pair sends a {@link Failure} and closes.
 *
 * @param pairId null until the client has learned it
 * @param deferRoles whether a new role record may come some seconds late, because other servers
 *     push it at once
 */
public record Subscribe(
    @Nullable String pairId,
    long roleVersion,
    long topologyVersion,
    long catalogVersion,
    boolean deferRoles)
    implements Message {}
