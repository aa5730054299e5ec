package io.batondb.cli;

import io.batondb.protocol.BatonException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * The client configuration file.
 *
 * @param seeds {@code host:port} of some servers of each cluster
 * @param addressMap the address to connect to in place of a server's own; optional in the file
 */
public record ClientConfig(List<String> seeds, Map<String, String> addressMap) {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  public ClientConfig {
    if (seeds == null || seeds.isEmpty()) {
      throw BatonException.invalid("seeds must list at least one host:port");
    }
    seeds = List.copyOf(seeds);
    addressMap =
        Collections.unmodifiableMap(new TreeMap<>(addressMap == null ? Map.of() : addressMap));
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
    try {
      return MAPPER.readValue(path, ClientConfig.class);
    } catch (JacksonException exception) {
      throw BatonException.invalid("%s: %s", path, exception.getOriginalMessage());
    }
  }

  public void write(Path path) {
    MAPPER.writeValue(path, this);
  }
}
