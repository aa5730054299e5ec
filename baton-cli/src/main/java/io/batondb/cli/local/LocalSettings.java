package io.batondb.cli.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a local deployment. The counts, {@code basePort} and {@code tls} are fixed when
 * it is created.
 *
 * @param serverCount the servers in each cluster of the pair; the third cluster has at most 3
 * @param partitionCount the pair's; see {@link #getThirdPartitionCount}
 * @param roundTripTime what every link starts with
 * @param basePort the deployment uses the ports above it: fewer than 100 with 3 servers
 * @param jvmOptions added to each server's command line, where they override the derived options
 * @param tls whether all processes use TLS, with certificates in {@code certs/}
 */
public record LocalSettings(
    int serverCount,
    int partitionCount,
    Duration roundTripTime,
    int basePort,
    List<String> jvmOptions,
    boolean tls) {
  public static final LocalSettings DEFAULT =
      new LocalSettings(3, 16, Duration.ofMillis(70), 7100, List.of(), false);

  private static final int MAX_SERVER_COUNT = 80;
  private static final int MIN_BASE_PORT = 1024;
  private static final int MAX_BASE_PORT = 64_500;

  public LocalSettings {
    if (serverCount < 1 || serverCount > MAX_SERVER_COUNT) {
      throw BatonException.invalid(
          "servers=%d must be from 1 to %d", serverCount, MAX_SERVER_COUNT);
    }
    if (partitionCount < 1
        || partitionCount > Limits.MAX_PARTITION_COUNT
        || Integer.bitCount(partitionCount) != 1) {
      throw BatonException.invalid(
          "partitions=%d must be a power of two from 1 to %d",
          partitionCount, Limits.MAX_PARTITION_COUNT);
    }
    if (basePort < MIN_BASE_PORT || basePort > MAX_BASE_PORT) {
      throw BatonException.invalid(
          "base-port=%d must be from %d to %d", basePort, MIN_BASE_PORT, MAX_BASE_PORT);
    }
    jvmOptions = List.copyOf(jvmOptions);
  }

  public LocalSettings withServerCount(int newServerCount) {
    return new LocalSettings(
        newServerCount, partitionCount, roundTripTime, basePort, jvmOptions, tls);
  }

  public LocalSettings withPartitionCount(int newPartitionCount) {
    return new LocalSettings(
        serverCount, newPartitionCount, roundTripTime, basePort, jvmOptions, tls);
  }

  public LocalSettings withRoundTripTime(Duration newRoundTripTime) {
    return new LocalSettings(
        serverCount, partitionCount, newRoundTripTime, basePort, jvmOptions, tls);
  }

  public LocalSettings withBasePort(int newBasePort) {
    return new LocalSettings(
        serverCount, partitionCount, roundTripTime, newBasePort, jvmOptions, tls);
  }

  public LocalSettings withJvmOptions(List<String> newJvmOptions) {
    return new LocalSettings(
        serverCount, partitionCount, roundTripTime, basePort, newJvmOptions, tls);
  }

  public LocalSettings withTls(boolean newTls) {
    return new LocalSettings(
        serverCount, partitionCount, roundTripTime, basePort, jvmOptions, newTls);
  }

  /** Returns the third cluster's partition count, which never equals the pair's. */
  @JsonIgnore
  public int getThirdPartitionCount() {
    return partitionCount == 4 ? 2 : 4;
  }

  int getServerCount(Site site) {
    return site == Site.THIRD ? Math.min(serverCount, 3) : serverCount;
  }

  boolean hasSameLayout(LocalSettings other) {
    return serverCount == other.serverCount
        && partitionCount == other.partitionCount
        && basePort == other.basePort
        && tls == other.tls;
  }

  String describeLayout() {
    return "--servers %d --partitions %d --base-port %d%s"
        .formatted(serverCount, partitionCount, basePort, tls ? " --tls" : "");
  }
}
