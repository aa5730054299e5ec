package io.batondb.cli;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.ConfigFiles;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The client configuration file.
 *
 * @param seeds {@code host:port} of some servers of each cluster
 * @param addressMap the address to connect to in place of a server's own; optional in the file
 * @param tlsDirectory the client's certificate; null for plaintext
 * @param insecure whether plaintext may leave loopback; null for false
 * @param pair the name that the seeds' pair must have; null for any
 */
public record ClientConfig(
    List<String> seeds,
    Map<String, String> addressMap,
    @Nullable Path tlsDirectory,
    @Nullable Boolean insecure,
    @Nullable String pair) {

  public ClientConfig {
    if (seeds == null || seeds.isEmpty()) {
      throw BatonException.invalid("seeds must list at least one host:port");
    }
    seeds = List.copyOf(seeds);
    addressMap =
        Collections.unmodifiableMap(new TreeMap<>(addressMap == null ? Map.of() : addressMap));
  }

  /** Creates a configuration for loopback addresses, without TLS. */
  public ClientConfig(List<String> seeds, Map<String, String> addressMap) {
    this(seeds, addressMap, null, null, null);
  }

  /**
   * Reads a YAML file.
   *
   * @throws BatonException if it is missing or invalid
   */
  public static ClientConfig read(Path path) {
    if (!Files.exists(path)) {
      throw BatonException.invalid(
          "client configuration %s does not exist; run 'baton local up', or pass --config FILE",
          path);
    }
    return ConfigFiles.read(path, ClientConfig.class);
  }

  public void write(Path path) {
    ConfigFiles.write(path, this);
  }

  public ClientConfig withTlsDirectory(@Nullable Path directory) {
    return new ClientConfig(seeds, addressMap, directory, insecure, pair);
  }

  /**
   * Returns a runtime for clients with this address map and security.
   *
   * @throws BatonException if the certificate is unusable, or a seed would be dialed in plaintext
   *     off loopback
   */
  public NettyRuntime createRuntime(String threadName) {
    var security =
        TransportSecurity.create(tlsDirectory, Objects.requireNonNullElse(insecure, false));
    seeds.forEach(seed -> security.requireAllowed("seed", Address.translate(seed, addressMap)));
    return NettyRuntime.create(threadName, MessageCodec.CLIENT, 0, addressMap, security);
  }

  public ClientConfig withAddressMap(Map<String, String> addresses) {
    return new ClientConfig(seeds, addresses, tlsDirectory, insecure, pair);
  }
}
