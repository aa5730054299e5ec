package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A gateway sends this before it answers a {@link Subscribe}, and again when it changes.
 *
 * @param flushIntervalMicros the client should flush the connection at most once in this time
 * @param writeLimit the client should have at most this many unanswered writes on the connection
 * @param clientPercent the share of its clients that the gateway asks to stay. The others should
 *     prefer another gateway of the same cluster.
 * @param available false if the server is stopping, or reaches no majority of the Active's servers.
 *     The gateway still serves requests, but the client should use another one.
 * @param fenceExpected the client should flush twice as often, because a write that just misses a
 *     switchover's fence has the longest wait
 */
public record GatewayStatus(
    int flushIntervalMicros,
    int writeLimit,
    int clientPercent,
    boolean available,
    boolean fenceExpected)
    implements Message {
  public static final int ALL_CLIENTS_PERCENT = 100;
}
