package io.batondb.producer;

import io.batondb.protocol.cluster.Topology;

/** Whether a router sends its requests through gateways, or to each leader itself. */
public enum PathChoice {
  /** For producers that fill batches by themselves, and for requests to a given server. */
  DIRECT,
  /** For an application's client: gateways in a large pair, unless the client itself is busy. */
  BY_CLUSTER_SIZE,
  /** Lets tests and benchmarks use gateways on a small pair. */
  GATEWAYS;

  /** With so few servers, a gateway adds latency and saves no packets. See journal/gateways.md. */
  private static final int MAX_DIRECT_SERVER_COUNT = 5;

  public boolean usesGateways(Topology topology) {
    return this == GATEWAYS
        || (this == BY_CLUSTER_SIZE
            && topology.placement().keySet().stream()
                .anyMatch(
                    cluster -> topology.getServers(cluster).size() > MAX_DIRECT_SERVER_COUNT));
  }
}
