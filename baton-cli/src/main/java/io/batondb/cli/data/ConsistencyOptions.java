package io.batondb.cli.data;

import io.batondb.client.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects the replicas that may answer a read. */
final class ConsistencyOptions {
  @Option(
      names = "--stale",
      description = "Reads from the nearest replica, which may lack recent writes.")
  boolean stale;

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER",
      description = "Reads from a replica of this cluster. Implies --stale.")
  @Nullable String cluster;

  ReadOptions createReadOptions() {
    return stale || cluster != null ? ReadOptions.STALE.withCluster(cluster) : ReadOptions.STRONG;
  }
}
