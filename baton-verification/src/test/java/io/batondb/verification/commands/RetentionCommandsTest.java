package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.ProcessKind;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.verification.process.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The disk use of real servers under a time to live, and after a drop. */
@Timeout(900)
@Tag("process")
final class RetentionCommandsTest {
  @AutoClose private static final PortRange PORTS = PortRange.reserve();
  private static final int VALUE_BYTES = 64 << 10;
  private static final int ROWS_PER_ROUND = 128;
  private static final long ROUND_BYTES = (long) VALUE_BYTES * ROWS_PER_ROUND;

  /** A round lasts at least a second, so at most 3 rounds are alive. */
  private static final int ROUND_COUNT = 24;

  private static final String COLUMNS = " --columns id:bigint,payload:blob --partition-key id";

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void diskUseLevelsOffWithTtlAndFallsAfterADrop() throws Exception {
    // The small heap makes a server save after each round, instead of every 30 s.
    LocalSettings settings =
        LocalSettings.DEFAULT
            .withServerCount(3)
            .withPartitionCount(2)
            .withRoundTripTime(Duration.ofMillis(10))
            .withJvmOptions(List.of("-Xms128m", "-Xmx192m"))
            .withBasePort(PORTS.getBasePort());
    try (LocalDeployment deployment = LocalDeployment.up(directory, settings)) {
      var commands = new CommandRunner(directory);
      assertThat(
              commands.runForJson("table create expiring --ttl 2s" + COLUMNS).get("ttl").asString())
          .isEqualTo("2s");
      commands.expectSuccess("table create permanent" + COLUMNS);
      ClientConfig config = deployment.getClientConfig(Site.EAST);
      try (BatonClient client =
          BatonClient.builder()
              .seeds(config.seeds())
              .addressMap(config.addressMap())
              .timeout(CommandRunner.TIMEOUT)
              .build()) {
        for (int round = 0; round < ROUND_COUNT; round++) {
          writeRound(client, "expiring", round);
          Thread.sleep(1000);
          assertThat(getLargestRowBytes(deployment))
              .as("row bytes in round=%d", round)
              .isLessThan(ROUND_COUNT / 2 * ROUND_BYTES);
        }
        for (int round = 0; round < 4; round++) {
          writeRound(client, "permanent", round);
        }
      }
      commands.expectSuccess("verify");
      assertThat(
              Polling.waitUntil(
                  CommandRunner.TIMEOUT, () -> getLargestRowBytes(deployment) > 3 * ROUND_BYTES))
          .isTrue();

      commands.expectSuccess("table drop permanent --confirm permanent --purge");
      assertThat(
              Polling.waitUntil(
                  CommandRunner.TIMEOUT, () -> getLargestRowBytes(deployment) < ROUND_BYTES / 8))
          .as("the rows have left every disk")
          .isTrue();
      assertThat(commands.expectSuccess("export expiring").out()).isEmpty();
    }
  }

  private void writeRound(BatonClient client, String table, int round) {
    CompletableFuture.allOf(
            IntStream.range(0, ROWS_PER_ROUND)
                .mapToObj(index -> {
                  byte[] payload = new byte[VALUE_BYTES];
                  random.nextBytes(payload);
                  return client.putAsync(
                      table, Map.of("id", round * ROWS_PER_ROUND + index, "payload", payload));
                })
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /** Returns the size of the table files on the fullest server of both clusters. */
  private static long getLargestRowBytes(LocalDeployment deployment) throws IOException {
    return deployment.list().stream()
        .filter(process -> process.kind() == ProcessKind.SERVER)
        .map(process ->
            new File(String.valueOf(process.dataDirectory()), "rows")
                .listFiles((_, name) -> name.endsWith(".run")))
        .mapToLong(files -> Stream.of(files).mapToLong(File::length).sum())
        .max()
        .orElseThrow();
  }
}
