package io.batondb.core.control.recovery;

import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The reasons why a last resort cannot start, with one line for all partitions that share one. */
final class Blockers {
  private static final int MAX_LISTED_PARTITIONS = 8;

  private final Map<String, List<Integer>> partitionsByReason = new LinkedHashMap<>();

  void add(String reason) {
    partitionsByReason.putIfAbsent(reason, List.of());
  }

  void add(int partition, String reason) {
    partitionsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(partition);
  }

  void addUnfencedServers(List<ServerInfo> servers) {
    add(
        ("servers=%s do not respond, and nothing that does could stop them from accepting writes;"
                + " start them, or make sure that they do not run and add --powered-off")
            .formatted(servers.stream().map(ServerInfo::name).toList()));
  }

  List<String> describe() {
    return partitionsByReason.entrySet().stream()
        .map(entry -> describePartitions(entry.getValue()) + entry.getKey())
        .toList();
  }

  private static String describePartitions(List<Integer> partitions) {
    if (partitions.size() > MAX_LISTED_PARTITIONS) {
      return "%d partitions, such as %s: "
          .formatted(partitions.size(), partitions.subList(0, MAX_LISTED_PARTITIONS));
    }
    return partitions.isEmpty() ? "" : "partitions=" + partitions + ": ";
  }
}
