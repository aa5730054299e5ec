package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import java.util.List;

/**
 * Announces partitions that server {@code serverId} has become the leader of. The highest term
 * wins.
 */
public record LeaderUpdate(int serverId, List<Leadership> partitions) implements Message {
  /** One partition and the Raft term of its leader. */
  public record Leadership(int partition, long term) {}
}
