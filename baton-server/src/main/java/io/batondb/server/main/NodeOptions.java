package io.batondb.server.main;

import io.batondb.server.command.InsecureOption;
import java.nio.file.Path;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that run one node. */
final class NodeOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's configuration; see docs/configuration.md.")
  Path configFile = Path.of("");

  @Mixin InsecureOption insecure = new InsecureOption();

  /** Blocks until the process ends. SIGTERM and SIGINT run {@code stop} first. */
  static int awaitShutdown(Runnable stop) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "baton-shutdown"));
    Thread.currentThread().join();
    return ExitCode.OK;
  }
}
