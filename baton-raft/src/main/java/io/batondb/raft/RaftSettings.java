package io.batondb.raft;

import java.time.Duration;

/**
 * The timeouts and size limits of a Raft group.
 *
 * @param minElectionTimeout also the time for which a follower refuses votes after a message from
 *     its leader, and the limit of a leadership transfer
 * @param maxElectionTimeout also the time after which a leader without a quorum steps down
 * @param maxAppendBytes an append ends with the entry at which its payloads reach this size
 * @param maxInflightBytes the unacknowledged bytes per follower at which the leader stops sending
 *     entries
 */
public record RaftSettings(
    Duration heartbeatInterval,
    Duration minElectionTimeout,
    Duration maxElectionTimeout,
    int maxAppendBytes,
    int maxInflightBytes) {
  public static final RaftSettings DEFAULT =
      new RaftSettings(
          Duration.ofMillis(100), Duration.ofMillis(500), Duration.ofMillis(900), 1 << 20, 4 << 20);

  public RaftSettings {
    if (!heartbeatInterval.isPositive()
        || heartbeatInterval.compareTo(minElectionTimeout) >= 0
        || minElectionTimeout.compareTo(maxElectionTimeout) >= 0) {
      throw new IllegalArgumentException(
          "expected 0 < heartbeatInterval=%s < minElectionTimeout=%s < maxElectionTimeout=%s"
              .formatted(heartbeatInterval, minElectionTimeout, maxElectionTimeout));
    }
    if (maxAppendBytes <= 0 || maxInflightBytes < maxAppendBytes) {
      throw new IllegalArgumentException(
          "expected 0 < maxAppendBytes=%d <= maxInflightBytes=%d"
              .formatted(maxAppendBytes, maxInflightBytes));
    }
  }
}
