package io.batondb.cli;

import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code --config} and {@code --timeout} mixin of commands that make short requests. */
public final class SessionOptions {
  @Mixin ConfigOptions config = new ConfigOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "How long a request is retried. Default: 30s.")
  Duration timeout = PairSession.DEFAULT_TIMEOUT;

  public PairSession openSession() {
    return new PairSession(config.readConfig(), timeout);
  }

  public ClientConfig readConfig() {
    return config.readConfig();
  }

  public boolean isInsecure() {
    return config.insecure.isEnabled();
  }

  public Duration getTimeout() {
    return timeout;
  }
}
