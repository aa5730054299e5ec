package io.batondb.core.node;

import io.batondb.core.partition.shard.Replica;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs one line for all partitions whose leader changes for the same cause. */
final class LeaderChangeLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderChangeLog.class);

  private final Map<Integer, Long> loggedTerms = new HashMap<>();
  private Map<String, BitSet> partitionsByEvent = new LinkedHashMap<>();
  private Map<String, BitSet> previousEvents = Map.of();

  void recordEvent(String event, int partition) {
    partitionsByEvent.computeIfAbsent(event, _ -> new BitSet()).set(partition);
  }

  /** Logs the recorded events, unless they are repeated, and the elections that were won. */
  void logChanges(List<Replica> replicas) {
    for (Replica replica : replicas) {
      if (replica.isLeader()
          && loggedTerms.getOrDefault(replica.getPartition(), 0L) != replica.getTerm()) {
        loggedTerms.put(replica.getPartition(), replica.getTerm());
        recordEvent(
            "elected, cause=" + replica.getHealth().getElectionCause(), replica.getPartition());
      }
    }
    partitionsByEvent.forEach((event, partitions) -> {
      var added = (BitSet) partitions.clone();
      added.andNot(previousEvents.getOrDefault(event, new BitSet()));
      if (!added.isEmpty()) {
        LOGGER.info("{}: partitions={}", event, added);
      }
    });
    previousEvents = partitionsByEvent;
    partitionsByEvent = new LinkedHashMap<>();
  }
}
