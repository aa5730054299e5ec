package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
final class LoadTimeoutTest {
  /** Other commands give up their first connection after 10 s. */
  @Test
  void loadThatStartsDuringAnOutageWaitsForItsTimeout(@TempDir Path directory) throws IOException {
    try (PortRange ports = PortRange.reserve()) {
      Files.writeString(
          directory.resolve("client.yaml"), "seeds: ['127.0.0.1:" + ports.getBasePort() + "']\n");
      Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n1\n");
      long startNanos = System.nanoTime();

      CommandResult result =
          new CommandRunner(directory)
              .expectStatus(ExitStatus.FAILED, "load scans --timeout 13s " + rows);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(13));
      assertThat(result.err()).contains("waiting: no server has returned the schema of scans");
    }
  }
}
