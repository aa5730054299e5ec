package io.batondb.raft;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The services that a {@link RaftNode} needs. No method blocks or calls {@code flush}, {@code tick}
 * or {@code receive}.
 */
public interface RaftHost {
  /** Returns a monotonic time. It drives timeouts only; safety does not depend on it. */
  long getNanoTime();

  RandomGenerator getRandom();

  /** Returns the server of {@code memberId}. A server runs one member of a group at a time. */
  default long getServerId(long memberId) {
    return memberId;
  }

  /** Sends {@code message}, which may be lost, duplicated, delayed or reordered. */
  void sendMessage(long toMemberId, RaftMessage message);

  /**
   * Returns whether the messages of all groups to {@code toMemberId} have filled a send queue. The
   * leader then sends it only empty appends.
   */
  boolean isCongested(long toMemberId);

  /**
   * Returns how many of {@code entries}, from the first, {@code toMemberId} has space for. The
   * first entry is committed. The leader asks again at each flush and heartbeat.
   */
  default int countStorableEntries(long toMemberId, Membership membership, List<LogEntry> entries) {
    return entries.size();
  }

  /**
   * Returns whether the host is so busy that a message costs more than a short delay. The leader
   * then lets its appends replace more heartbeats and confirmations of reads.
   */
  default boolean isBatching() {
    return false;
  }

  /**
   * Returns whether a learner with an empty log gets a snapshot although the log is complete. The
   * host must then be able to send one.
   */
  default boolean prefersSnapshot() {
    return false;
  }

  /** Runs {@code retry} after a delay in which a congested queue may have drained. */
  void scheduleRetry(Runnable retry);

  /** Asks for a later call of {@link RaftNode#flush}. It may be called during a flush. */
  void requestFlush();

  /**
   * Returns the command, if any, that a leader appends first after the group has continued without
   * a write that may have been committed.
   */
  default byte @Nullable [] createPossibleLossCommand() {
    return null;
  }
}
