package io.batondb.verification.simulation.check;

import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The conditions of a deployment that has caught up. Every server must be running. */
public final class Convergence {
  private Convergence() {}

  /** Returns whether every replica of every cluster has the same rows, tombstones and versions. */
  public static boolean hasEqualReplicas(SimulatedPair pair) {
    return IntStream.range(0, pair.getPartitionCount())
        .allMatch(partition ->
            pair.getClusters().stream()
                    .flatMap(cluster -> pair.getReplicas(cluster, partition).stream())
                    .map(server ->
                        server.getRows(partition).stream().map(StoredRow::withoutPosition).toList())
                    .distinct()
                    .count()
                == 1);
  }

  /** Returns whether {@code target} has applied as many rows of each version as {@code source}. */
  public static boolean hasReceivedInboundRows(StreamCheck source, StreamCheck target) {
    Map<Long, Long> receivedCounts = target.countRowsByVersion();
    return source.countRowsByVersion().entrySet().stream()
        .allMatch(sent -> receivedCounts.getOrDefault(sent.getKey(), 0L) >= sent.getValue());
  }

  /** Returns the value of each live row on the preferred leaders of {@code cluster}. */
  public static Map<String, String> exportValues(SimulatedPair pair, String cluster) {
    var values = new TreeMap<String, String>();
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      for (StoredRow row : pair.getReplicas(cluster, partition).getFirst().getRows(partition)) {
        RowKey.Entry entry = RowKey.decodeEntry(row);
        if (entry.value() != null) {
          values.put(entry.key(), entry.value());
        }
      }
    }
    return values;
  }
}
