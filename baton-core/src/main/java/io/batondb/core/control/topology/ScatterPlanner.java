package io.batondb.core.control.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Separates servers that share too many partitions, as in a ring. Two servers exchange a replica
 * each, so their numbers stay even, and every exchange lowers the {@link
 * ReplicaMap#computeAddedExcess excess}, so the exchanges end.
 *
 * <p>Only followers move, and a wave has at most one copy to and from each server. The next wave
 * waits for all of them, so two clusters with equal placements make the same exchanges, and keep
 * their leaders in pairs.
 */
final class ScatterPlanner {

  private final ReplicaMap replicas;
  private final List<Integer> serverIds;
  private final int sharedLimit;
  private final Set<Integer> fixedPartitions;
  private final Set<Integer> targetIds = new HashSet<>();
  private final Set<Integer> senderIds = new HashSet<>();

  private final Map<Integer, List<Integer>> candidatesByServer = new HashMap<>();

  private record Move(int partition, int source, int target) {
    /** Returns the move of {@code otherPartition} in the opposite direction. */
    Move reverseFor(int otherPartition) {
      return new Move(otherPartition, /* source= */ target, /* target= */ source);
    }
  }

  private record Exchange(Move first, Move second, int addedNeighborCount, int addedExcess) {}

  ScatterPlanner(ReplicaMap replicas, List<Integer> serverIds, Set<Integer> fixedPartitions) {
    this.replicas = replicas;
    this.serverIds = serverIds;
    this.fixedPartitions = new HashSet<>(fixedPartitions);
    sharedLimit = replicas.computeSharedLimit(serverIds, replicas.getPartitionCount());
  }

  /** Applies the next wave to the replicas, and returns whether it has any exchange. */
  boolean planWave() {
    // A higher cost of new neighbors saved two of them per server, for up to 50% more copies.
    for (int source : serverIds) {
      if (!targetIds.contains(source)) {
        listExchanges(source).stream()
            .min(
                Comparator.comparingInt(exchange ->
                    exchange.addedExcess() + sharedLimit * exchange.addedNeighborCount()))
            .ifPresent(this::applyExchange);
      }
    }
    return !targetIds.isEmpty();
  }

  private List<Exchange> listExchanges(int source) {
    var exchanges = new ArrayList<Exchange>();
    for (int partition : listCandidates(source)) {
      if (isCrowded(partition, source)) {
        for (int target : serverIds) {
          if (!targetIds.contains(target) && replicas.canMove(partition, source, target)) {
            addExchanges(new Move(partition, source, target), exchanges);
          }
        }
      }
    }
    return exchanges;
  }

  /** The tolerance keeps a small change of the cluster from moving any further replica. */
  private boolean isCrowded(int partition, int source) {
    return replicas.getReplicas(partition).stream()
        .anyMatch(other ->
            replicas.getSharedCount(source, other) > sharedLimit + Math.ceilDiv(sharedLimit, 4));
  }

  /** Returns one partition of {@code source} for each set of servers, if it can move now. */
  private List<Integer> listCandidates(int source) {
    var sets = new HashSet<Set<Integer>>();
    return replicas.getPartitions(source).stream()
        .filter(partition ->
            !fixedPartitions.contains(partition)
                && getLeaderId(partition) != source
                && !senderIds.contains(getLeaderId(partition))
                && sets.add(Set.copyOf(replicas.getReplicas(partition))))
        .toList();
  }

  private int getLeaderId(int partition) {
    return replicas.getReplicas(partition).getFirst();
  }

  private void addExchanges(Move first, List<Exchange> exchanges) {
    int firstExcess = computeAddedExcess(first);
    if (firstExcess >= 0) {
      return;
    }
    for (int partition : candidatesByServer.computeIfAbsent(first.target(), this::listCandidates)) {
      Move second = first.reverseFor(partition);
      // Without a common server, the two moves change different pairs, so their effects add up.
      if (Collections.disjoint(
              replicas.getReplicas(partition), replicas.getReplicas(first.partition()))
          && replicas.canMove(partition, second.source(), second.target())) {
        int excess = firstExcess + computeAddedExcess(second);
        if (excess < 0) {
          exchanges.add(
              new Exchange(
                  first, second, countAddedNeighbors(first) + countAddedNeighbors(second), excess));
        }
      }
    }
  }

  private int computeAddedExcess(Move move) {
    return replicas.computeAddedExcess(move.partition(), move.source(), move.target(), sharedLimit);
  }

  private int countAddedNeighbors(Move move) {
    return replicas.countAddedNeighbors(move.partition(), move.source(), move.target());
  }

  private void applyExchange(Exchange exchange) {
    for (Move move : List.of(exchange.first(), exchange.second())) {
      senderIds.add(getLeaderId(move.partition()));
      targetIds.add(move.target());
      fixedPartitions.add(move.partition());
      replicas.removeReplica(move.partition(), move.source());
      replicas.addReplica(move.partition(), move.target());
    }
    candidatesByServer.clear();
  }
}
