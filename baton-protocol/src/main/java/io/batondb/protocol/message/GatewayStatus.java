package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * A gateway sends this before it answers a {@link Subscribe}, and again when it changes.
 *
 * @param requestIntervalMicros the client should flush the connection at most once in this time
 * @param responseIntervalMicros the gateway delays a response by at most this time
 * @param writeLimit the client should have at most this many unanswered writes on the connection
 * @param clientPercent the share of its clients that the gateway asks to stay. The others should
 *     prefer another gateway of the same cluster.
 * @param available false if the server is stopping, or reaches no majority of the Active's servers.
 *     The gateway still serves requests, but the client should use another one.
 */
public record GatewayStatus(
    int requestIntervalMicros,
    int responseIntervalMicros,
    int writeLimit,
    int clientPercent,
    boolean available)
    implements Message {
  public static final int ALL_CLIENTS_PERCENT = 100;
}
