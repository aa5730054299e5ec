package io.batondb.bench.load;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Tracks which cluster takes HTTP writes, as a load balancer would. It is thread-safe. */
final class HttpRoutes {
  private final Map<String, List<URI>> urisByCluster;
  private volatile String activeCluster;

  HttpRoutes(Map<String, List<URI>> urisByCluster, String activeCluster) {
    this.urisByCluster = urisByCluster;
    this.activeCluster = activeCluster;
  }

  /** Returns a random server of the cluster that is believed to be Active. */
  URI selectUri() {
    List<URI> uris = Objects.requireNonNull(urisByCluster.get(activeCluster));
    return uris.get(ThreadLocalRandom.current().nextInt(uris.size()));
  }

  /** Follows the Active that an error response names, if any. */
  void followHint(@Nullable String cluster) {
    if (cluster != null && urisByCluster.containsKey(cluster)) {
      activeCluster = cluster;
    }
  }

  /**
   * Moves to the other cluster, since a dead one cannot name its successor. If only the server of
   * {@code uri} is dead, the Standby's answer leads back.
   */
  void recordFailedConnection(URI uri) {
    urisByCluster.forEach((cluster, uris) -> {
      if (!uris.contains(uri)) {
        activeCluster = cluster;
      }
    });
  }
}
