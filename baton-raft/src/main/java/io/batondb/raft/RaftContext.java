package io.batondb.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The identity, settings, clock and outputs that the parts of one node share. */
final class RaftContext {
  long selfId;
  final RaftSettings settings;
  final long heartbeatNanos;
  final long minElectionNanos;
  final long maxElectionNanos;
  private final RaftHost host;
  private final long startNanos;
  private boolean retryScheduled;
  private boolean flushRequested;

  RaftContext(long selfId, RaftSettings settings, RaftHost host) {
    if (selfId <= 0) {
      throw new IllegalArgumentException("selfId=%d must be positive".formatted(selfId));
    }
    this.selfId = selfId;
    this.settings = settings;
    this.host = host;
    heartbeatNanos = settings.heartbeatInterval().toNanos();
    minElectionNanos = settings.minElectionTimeout().toNanos();
    maxElectionNanos = settings.maxElectionTimeout().toNanos();
    startNanos = host.getNanoTime();
  }

  /** Returns the time since the node was created, so that times compare without overflow. */
  long getNanos() {
    return host.getNanoTime() - startNanos;
  }

  /**
   * Returns whether a heartbeat interval has passed. A quarter is deducted, so that jitter does not
   * add a whole tick.
   */
  boolean isHeartbeatDue(long lastHeartbeatNanos) {
    return getNanos() - lastHeartbeatNanos >= heartbeatNanos - heartbeatNanos / 4;
  }

  long drawElectionTimeoutNanos() {
    return host.getRandom().nextLong(minElectionNanos, maxElectionNanos);
  }

  /** See {@link Membership#findTieBreakingQuorum}. */
  List<Long> findTieBreakingQuorum(Membership membership) {
    return membership.findTieBreakingQuorum(host::getServerId);
  }

  long drawNonce() {
    return host.getRandom().nextLong();
  }

  /** See {@link RaftHost#createPossibleLossCommand}. */
  byte @Nullable [] createPossibleLossCommand() {
    return host.createPossibleLossCommand();
  }

  /** See {@link RaftHost#countStorableEntries}. */
  int countStorableEntries(long toMemberId, Membership membership, List<LogEntry> entries) {
    return host.countStorableEntries(toMemberId, membership, entries);
  }

  /** See {@link RaftHost#prefersSnapshot}. */
  boolean prefersSnapshot() {
    return host.prefersSnapshot();
  }

  /** See {@link RaftHost#isBatching}. */
  boolean isBatching() {
    return host.isBatching();
  }

  void sendMessage(long toMemberId, RaftMessage message) {
    host.sendMessage(toMemberId, message);
  }

  /**
   * Returns whether entries for {@code toMemberId} must wait, and if so, arranges a later flush.
   */
  boolean deferIfCongested(long toMemberId) {
    boolean congested = host.isCongested(toMemberId);
    if (congested && !retryScheduled) {
      retryScheduled = true;
      host.scheduleRetry(() -> {
        retryScheduled = false;
        requestFlush();
      });
    }
    return congested;
  }

  void requestFlush() {
    flushRequested = true;
    host.requestFlush();
  }

  /** Returns whether a flush was requested since the last call. */
  boolean takeFlushRequest() {
    boolean requested = flushRequested;
    flushRequested = false;
    return requested;
  }
}
