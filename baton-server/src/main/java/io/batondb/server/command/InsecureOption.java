package io.batondb.server.command;

import picocli.CommandLine.Option;

/** The {@code --insecure} mixin. */
public final class InsecureOption {
  @Option(
      names = "--insecure",
      description =
          "Without tlsDirectory, allows addresses other than loopback, although traffic is neither encrypted nor authenticated.")
  boolean enabled;

  public boolean isEnabled() {
    return enabled;
  }
}
