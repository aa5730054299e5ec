package io.batondb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PairSessionTest {
  /** A command that waits for a result whose event loop task runs out of memory. */
  static final class ExhaustedCommand {
    static void main() throws InterruptedException {
      var session =
          new PairSession(
              new ClientConfig(List.of("127.0.0.1:1"), Map.of()), PairSession.DEFAULT_TIMEOUT);
      session
          .getRouter()
          .getScheduler()
          .execute(() -> {
            throw new OutOfMemoryError("Java heap space");
          });
      PairSession.await(new CompletableFuture<Void>());
    }
  }

  @Test
  void commandExitsAfterItsEventLoopHasRunOutOfMemory() throws Exception {
    Process command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ExhaustedCommand.class.getName())
            .start();
    try {
      assertThat(command.waitFor(Duration.ofMinutes(1))).as("the command has exited").isTrue();
      assertThat(command.exitValue()).isEqualTo(ExitStatus.FAILED);
      assertThat(new String(command.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("baton: out of memory", "-Xmx");
    } finally {
      command.destroyForcibly();
    }
  }
}
