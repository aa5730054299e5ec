package io.batondb.cli;

import io.batondb.server.command.InsecureOption;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code --config} mixin of every command that connects to a pair. */
public final class ConfigOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:BATON_CONFIG:-.baton/client.yaml}",
      description = "The client configuration. Default: $BATON_CONFIG, else .baton/client.yaml.")
  Path path = Path.of("");

  @Mixin InsecureOption insecure = new InsecureOption();

  public Path getPath() {
    return path;
  }

  /** Reads the file; see {@link ClientConfig#read}. */
  public ClientConfig readConfig() {
    ClientConfig config = ClientConfig.read(path);
    return insecure.isEnabled()
        ? new ClientConfig(
            config.seeds(), config.addressMap(), config.tlsDirectory(), true, config.pair())
        : config;
  }
}
