package io.batondb.core.partition.link;

import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.List;

/**
 * A table's wait for a leader on one of {@code serverIds}, whose logs may reach {@code position}.
 */
record LogWait(long position, List<Integer> serverIds, long startNanos) {
  String describeCause(Topology topology) {
    return "only servers=%s may still have the log that the link needs; start them, or if their disks are lost, replace those, and the table is backfilled"
        .formatted(
            topology.servers().stream()
                .filter(server -> serverIds.contains(server.id()))
                .map(ServerInfo::name)
                .toList());
  }
}
