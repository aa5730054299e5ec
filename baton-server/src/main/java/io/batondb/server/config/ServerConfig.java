package io.batondb.server.config;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one storage server.
 *
 * @param name the server's name in the pair's topology
 * @param address the {@code host:port} to bind for the binary protocol
 * @param httpAddress the {@code host:port} to bind for HTTP
 * @param cqlAddress the {@code host:port} to bind for Cassandra's protocol; null for none
 * @param addressMap replaces the address of a server or role store member before it is dialed
 * @param ioThreads the number of event loops for client and stream connections: 0 to run them on
 *     the owner thread, or null to derive it from the core count
 * @param logBudgetBytes the most log that is kept for a replica, Standby or link that is behind;
 *     null for half of the free disk
 * @param diskReserveBytes the free space below which writes are refused; null for 512 MiB
 * @param rebuildDelaySeconds how long another server must be dead before this one, as the
 *     controller, has its replicas rebuilt; null for 600
 * @param tlsDirectory this server's certificate; null for plaintext
 * @param anonymousMonitoring whether the status, the metrics and the console need no certificate;
 *     null for false
 * @param tombstoneGraceSeconds how long a tombstone is kept at least, by the partitions that this
 *     server leads; null for 7 days
 * @param snapshotBytesPerSecond the most bytes of snapshots that this server sends to each cluster;
 *     null for 64 MiB
 * @param erasureSeconds the time after which no file of this server has a deleted value; null for
 *     30 days
 */
public record ServerConfig(
    String name,
    String address,
    String httpAddress,
    @Nullable String cqlAddress,
    Path dataDirectory,
    RoleStoreAccess roleStore,
    Map<String, String> addressMap,
    @Nullable Integer ioThreads,
    @Nullable Long logBudgetBytes,
    @Nullable Long diskReserveBytes,
    @Nullable Integer rebuildDelaySeconds,
    @Nullable Path tlsDirectory,
    @Nullable Boolean anonymousMonitoring,
    @Nullable Integer tombstoneGraceSeconds,
    @Nullable Long snapshotBytesPerSecond,
    @Nullable Integer erasureSeconds) {
  private static final int MAX_IO_THREADS = 256;
  private static final int CORES_PER_IO_THREAD = 3;
  private static final Duration DEFAULT_ERASURE_DELAY = Duration.ofDays(30);
  private static final int MIN_ERASURE_SECONDS = 20;

  public ServerConfig {
    ConfigChecks.requireName("name", "server", name);
    ConfigChecks.requireAddress("address", address);
    ConfigChecks.requireAddress("httpAddress", httpAddress);
    if (cqlAddress != null) {
      ConfigChecks.requireAddress("cqlAddress", cqlAddress);
    }
    ConfigChecks.requireDistinct("address", Stream.of(address, httpAddress, cqlAddress));
    ConfigChecks.requirePresent("dataDirectory", dataDirectory);
    ConfigChecks.requirePresent("roleStore", roleStore);
    addressMap = ConfigChecks.copyAddressMap(addressMap);
    if (ioThreads != null) {
      ConfigChecks.requireRange("ioThreads", ioThreads, 0, MAX_IO_THREADS);
    }
    if (tombstoneGraceSeconds != null) {
      ConfigChecks.requireRange(
          "tombstoneGraceSeconds", tombstoneGraceSeconds, 1, Integer.MAX_VALUE);
    }
    if (snapshotBytesPerSecond != null && snapshotBytesPerSecond < Limits.MAX_PAGE_BYTES) {
      throw BatonException.invalid(
          "snapshotBytesPerSecond=%d must be at least %d",
          snapshotBytesPerSecond, Limits.MAX_PAGE_BYTES);
    }
    if (erasureSeconds != null) {
      ConfigChecks.requireRange(
          "erasureSeconds", erasureSeconds, MIN_ERASURE_SECONDS, Integer.MAX_VALUE);
    }
    if (rebuildDelaySeconds != null) {
      ConfigChecks.requireRange("rebuildDelaySeconds", rebuildDelaySeconds, 2, Integer.MAX_VALUE);
    }
    if ((logBudgetBytes != null && logBudgetBytes < 1)
        || (diskReserveBytes != null && diskReserveBytes < 1)) {
      throw BatonException.invalid(
          "logBudgetBytes=%s and diskReserveBytes=%s must be positive",
          logBudgetBytes, diskReserveBytes);
    }
  }

  /** Creates a configuration without TLS or CQL, and with the default disk limits. */
  public ServerConfig(
      String name,
      String address,
      String httpAddress,
      Path dataDirectory,
      RoleStoreAccess roleStore,
      Map<String, String> addressMap,
      @Nullable Integer ioThreads) {
    this(
        name,
        address,
        httpAddress,
        null,
        dataDirectory,
        roleStore,
        addressMap,
        ioThreads,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public ServerConfig withTlsDirectory(@Nullable Path directory) {
    return new ServerConfig(
        name,
        address,
        httpAddress,
        cqlAddress,
        dataDirectory,
        roleStore,
        addressMap,
        ioThreads,
        logBudgetBytes,
        diskReserveBytes,
        rebuildDelaySeconds,
        directory,
        anonymousMonitoring,
        tombstoneGraceSeconds,
        snapshotBytesPerSecond,
        erasureSeconds);
  }

  public ServerConfig withCqlAddress(@Nullable String nextCqlAddress) {
    return new ServerConfig(
        name,
        address,
        httpAddress,
        nextCqlAddress,
        dataDirectory,
        roleStore,
        addressMap,
        ioThreads,
        logBudgetBytes,
        diskReserveBytes,
        rebuildDelaySeconds,
        tlsDirectory,
        anonymousMonitoring,
        tombstoneGraceSeconds,
        snapshotBytesPerSecond,
        erasureSeconds);
  }

  public Duration getErasureDelay() {
    return erasureSeconds == null ? DEFAULT_ERASURE_DELAY : Duration.ofSeconds(erasureSeconds);
  }

  public NodeSettings createNodeSettings(long heapBytes) {
    NodeSettings defaults = NodeSettings.forHeap(heapBytes);
    return defaults
        .withDiskLimits(
            Objects.requireNonNullElse(logBudgetBytes, defaults.logBudgetBytes()),
            Objects.requireNonNullElse(diskReserveBytes, defaults.diskReserveBytes()))
        .withSnapshotRate(
            Objects.requireNonNullElse(snapshotBytesPerSecond, defaults.snapshotBytesPerSecond()))
        .withTombstoneGrace(
            tombstoneGraceSeconds == null
                ? defaults.tombstoneGrace()
                : Duration.ofSeconds(tombstoneGraceSeconds))
        .withRebuildDelay(
            rebuildDelaySeconds == null
                ? defaults.rebuildDelay()
                : Duration.ofSeconds(rebuildDelaySeconds));
  }

  /** Returns {@link #ioThreads}, or its default on a machine with {@code coreCount} cores. */
  public int getIoThreadCount(int coreCount) {
    if (ioThreads != null) {
      return ioThreads;
    }
    // TLS handshakes must never run on the owner thread.
    return tlsDirectory == null
        ? coreCount / CORES_PER_IO_THREAD
        : Math.ceilDiv(coreCount, CORES_PER_IO_THREAD);
  }
}
