package io.batondb.cql.system;

import io.batondb.cql.discovery.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of {@code system.local} and {@code system.peers}. */
public final class HostRows {
  public static final String CQL_VERSION = "3.4.7";

  /** Both clusters have Cassandra's default name, because drivers stay in one data center. */
  static final String DATA_CENTER = "datacenter1";

  /**
   * The Node.js driver leaves the server of its control connection only for another data center.
   */
  private static final String LEAVING_DATA_CENTER = "leaving";

  /** Selects the drivers' queries of system tables. */
  private static final String RELEASE_VERSION = "5.0.0";

  /** Drivers do not route by the tokens of a partitioner that they do not know. */
  private static final String PARTITIONER = "io.batondb.AnyServerPartitioner";

  private HostRows() {}

  static Stream<Map<String, Object>> listLocal(SystemView view) {
    Map<String, Object> row = createRow(view, view.peers().getSelf());
    row.put("key", "local");
    row.put("bootstrapped", "COMPLETED");
    row.put("cluster_name", view.pairName());
    row.put("cql_version", CQL_VERSION);
    row.put("native_protocol_version", "4");
    row.put("partitioner", PARTITIONER);
    if (!view.peers().isSelfShown()) {
      row.put("data_center", LEAVING_DATA_CENTER);
    }
    return Stream.of(row);
  }

  static Stream<Map<String, Object>> listPeers(SystemView view) {
    return view.peers().listOtherPeers().stream().map(peer -> createRow(view, peer));
  }

  private static Map<String, Object> createRow(SystemView view, Peer peer) {
    var row = new HashMap<String, Object>();
    for (String column :
        List.of("peer", "broadcast_address", "listen_address", "native_address", "rpc_address")) {
      row.put(column, peer.address().getAddress());
    }
    for (String column :
        List.of("peer_port", "broadcast_port", "listen_port", "native_port", "rpc_port")) {
      row.put(column, peer.address().getPort());
    }
    row.put("data_center", DATA_CENTER);
    row.put("rack", peer.zone());
    row.put("host_id", peer.hostId());
    row.put("release_version", RELEASE_VERSION);
    // A change is answered only once the servers have it, so there is no disagreement to report.
    row.put(
        "schema_version",
        SchemaRows.createId(view.catalog(), "version/" + view.catalog().version()));
    row.put("tokens", List.of(Long.toString(peer.hostId().getMostSignificantBits())));
    return row;
  }
}
