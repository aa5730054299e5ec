package io.batondb.server.config;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one storage server.
 *
 * @param name the server's name in the pair's topology
 * @param address the {@code host:port} to bind for the binary protocol
 * @param httpAddress the {@code host:port} to bind for HTTP
 * @param addressMap replaces the address of a server or role store member before it is dialed
 * @param ioThreads the number of event loops for client and stream connections: 0 to run them on
 *     the owner thread, or null to derive it from the core count
 */
public record ServerConfig(
    String name,
    String address,
    String httpAddress,
    Path dataDirectory,
    RoleStoreAccess roleStore,
    Map<String, String> addressMap,
    @Nullable Integer ioThreads) {
  private static final int MAX_IO_THREADS = 256;
  private static final int CORES_PER_IO_THREAD = 4;

  public ServerConfig {
    ConfigChecks.requireName("name", "server", name);
    ConfigChecks.requireAddress("address", address);
    ConfigChecks.requireAddress("httpAddress", httpAddress);
    ConfigChecks.requireDistinct("address", Stream.of(address, httpAddress));
    ConfigChecks.requirePresent("dataDirectory", dataDirectory);
    ConfigChecks.requirePresent("roleStore", roleStore);
    addressMap = ConfigChecks.copyAddressMap(addressMap);
    if (ioThreads != null) {
      ConfigChecks.requireRange("ioThreads", ioThreads, 0, MAX_IO_THREADS);
    }
  }

  /** Returns {@link #ioThreads}, or its default on a machine with {@code coreCount} cores. */
  public int getIoThreadCount(int coreCount) {
    return ioThreads != null ? ioThreads : coreCount / CORES_PER_IO_THREAD;
  }
}
