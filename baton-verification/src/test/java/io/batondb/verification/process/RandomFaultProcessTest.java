package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.LocalSettings;
import io.batondb.verification.process.random.RandomFaultRun;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The seeded fault test. docs/internals/testing.md describes its system properties. */
class RandomFaultProcessTest extends ProcessTestBase {
  private static final int ROWS_PER_SECOND = Integer.getInteger("batondb.faults.rowsPerSecond", 0);

  /** A heavy load runs against the settings of {@code baton local up}. */
  @Override
  LocalSettings getSettings() {
    return (ROWS_PER_SECOND > 0 ? LocalSettings.DEFAULT : super.getSettings())
        .withTls(Boolean.getBoolean("batondb.faults.tls"));
  }

  /** Each step has its own timeout, so this one only has to exceed any duration. */
  @Test
  @Timeout(value = 7, unit = TimeUnit.DAYS)
  void randomFaultsBreakNoPromise() throws Exception {
    long seed = Long.getLong("batondb.faults.seed", 1);
    var duration = Duration.ofMinutes(Long.getLong("batondb.faults.minutes", 1));

    int roundCount = new RandomFaultRun(deployment, seed, ROWS_PER_SECOND).runRounds(duration);

    assertThat(roundCount).isPositive();
    Files.readAllLines(directory.resolve("events.log")).stream()
        .filter(line -> line.matches("\\S+ (round|the audit|the export).*"))
        .forEach(System.out::println);
  }
}
