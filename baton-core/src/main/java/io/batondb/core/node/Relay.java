package io.batondb.core.node;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.common.Responder;
import io.batondb.producer.RelayConnections;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * Forwards requests to their leaders for clients whose own connection is late or not open yet. Each
 * request is forwarded once, as a direct request, so it cannot loop and a refusal means no effect.
 */
final class Relay {
  /** What a request costs beyond its rows. */
  static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** Per leader. A leader that is itself the cause of the delay therefore gets few duplicates. */
  static final long MAX_HEDGED_BYTES = 256 << 10;

  private static final long MAX_LEADER_BYTES = 4 << 20;
  private static final long MAX_TOTAL_BYTES = 2 * MAX_LEADER_BYTES;

  /** A server whose requests wait this long for its thread has no time for duplicates. */
  private static final long MAX_HEDGE_QUEUE_NANOS = Duration.ofMillis(25).toNanos();

  private final Scheduler scheduler;
  private final RelayConnections connections;
  private final LongPredicate isAuthoritative;
  private final Map<Integer, Long> bytesByLeader = new HashMap<>();
  private long totalBytes;
  private long forwardedCount;

  /** {@code isAuthoritative} says whether this server may acknowledge a write of an epoch. */
  Relay(Scheduler scheduler, RelayConnections connections, LongPredicate isAuthoritative) {
    this.isAuthoritative = isAuthoritative;
    this.scheduler = scheduler;
    this.connections = connections;
  }

  /** See {@link RelayConnections#maintainConnections}. */
  void maintainConnections(IntPredicate isAlive) {
    connections.maintainConnections(isAlive);
  }

  /** Returns whether {@code serverId} is another server that requests can be forwarded to. */
  boolean canReach(int serverId) {
    return connections.isResponsive(serverId);
  }

  /** Requires {@link #canReach}. */
  void forwardRequest(RelayRequest relayed, int leaderId, Responder responder) {

    long byteCount = (long) REQUEST_OVERHEAD_BYTES + relayed.request().countPayloadBytes();
    long leaderBytes = bytesByLeader.getOrDefault(leaderId, 0L);
    if (totalBytes + byteCount > MAX_TOTAL_BYTES
        || leaderBytes >= (relayed.hedged() ? MAX_HEDGED_BYTES : MAX_LEADER_BYTES)
        || (relayed.hedged() && scheduler.getMessageDelayNanos() > MAX_HEDGE_QUEUE_NANOS)) {
      responder.fail(
          ErrorCode.OVERLOADED,
          "this server is too busy to forward a request to serverId=" + leaderId);
      return;
    }
    forwardedCount++;
    addBytes(leaderId, byteCount);
    connections.sendRequest(
        leaderId,
        relayed.hedged() ? new RelayRequest(true, true, relayed.request()) : relayed.request(),
        response -> {
          addBytes(leaderId, -byteCount);
          // No server of a cluster that a failover has replaced sends an acknowledgement.
          if (response instanceof WriteResponse
              && relayed.request() instanceof WriteRequest write
              && !isAuthoritative.test(write.epoch())) {
            responder.fail(
                ErrorCode.OUTCOME_UNKNOWN,
                "the forwarding server has no lease for epoch=" + write.epoch());
          } else {
            responder.respond(response);
          }
        });
  }

  private void addBytes(int leaderId, long byteCount) {
    totalBytes += byteCount;
    if (bytesByLeader.merge(leaderId, byteCount, Long::sum) == 0) {
      bytesByLeader.remove(leaderId);
    }
  }

  long getForwardedCount() {
    return forwardedCount;
  }

  ResourceUsage getUsage() {
    return new ResourceUsage("relayed_request_bytes", totalBytes, MAX_TOTAL_BYTES);
  }
}
