package io.batondb.server.main;

import io.batondb.server.command.AsyncLogStream;
import io.batondb.server.command.InsecureOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that run one node. */
final class NodeOptions {
  /** With the 2 s in which a halt drains the log, the process ends within 10 s. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(8);

  private static final int HALT_EXIT_STATUS = 1;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's configuration; see docs/configuration.md.")
  Path configFile = Path.of("");

  @Mixin InsecureOption insecure = new InsecureOption();

  /**
   * Blocks until the process ends. SIGTERM and SIGINT first run {@code drain}, which has its own
   * timeout, and {@code stop}.
   */
  static int awaitShutdown(Runnable drain, Runnable stop) throws InterruptedException {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  drain.run();
                  stopOrHalt(stop);
                },
                "baton-shutdown"));
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  /** A hung disk blocks {@code stop}. The halt is a crash, which every stored file survives. */
  private static void stopOrHalt(Runnable stop) {
    CompletableFuture.delayedExecutor(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> {
          LoggerFactory.getLogger(NodeOptions.class)
              .error(
                  "halting: the node has not stopped within timeout={}; check its disk",
                  STOP_TIMEOUT);
          AsyncLogStream.haltProcess(HALT_EXIT_STATUS);
        });
    stop.run();
  }
}
