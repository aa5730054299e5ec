package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.verification.simulation.fault.Accident;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("It uses every core, which would starve the servers of other tests.")
class RandomSimulationTest {
  private static final int REPLAYED_SEED_COUNT = 8;

  @Test
  void everySeedKeepsEveryGuaranteeAndMakesProgressAfterHealing() {
    assertPassed(SeedRunner.runSelectedSeeds());
  }

  @Test
  void everySeedKeepsEveryGuaranteeAndRecoversFromUpToThreeAccidents() {
    assertPassed(SeedRunner.runSelectedSeeds(List.of(Accident.values())));
  }

  private static void assertPassed(SeedRunner.Summary summary) {

    if (summary.firstFailure() != null) {
      throw new AssertionError(String.join("\n", summary.failures()), summary.firstFailure());
    }
    assertThat(summary.epochCount()).isGreaterThan(summary.seedCount());
    assertThat(summary.acknowledgedCount()).isPositive();
    assertThat(summary.readCount()).isPositive();
    assertThat(summary.seedCount() < 100 || summary.lostRowCount() > 0)
        .as("a failover lost rows")
        .isTrue();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  @Tag("extended")
  void seedReplaysExactly(long seed) {
    RandomScenario.Result result = RandomScenario.runSeed(seed);

    assertThat(RandomScenario.runSeed(seed)).isEqualTo(result);
    assertThat(RandomScenario.runSeed(-seed).traceDigest()).isNotEqualTo(result.traceDigest());
  }

  /** The iteration order of {@code Set.of} and {@code Map.of} differs only between JVMs. */
  @Test
  @Tag("extended")
  void seedsReplayExactlyInAnotherJvm() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:ActiveProcessorCount=2",
                "-Dbatondb.simulation.seedCount=" + REPLAYED_SEED_COUNT,
                "-cp",
                System.getProperty("java.class.path"),
                SeedRunner.class.getName())
            .redirectErrorStream(true)
            .start();
    try (InputStream output = process.getInputStream()) {
      assertThat(new String(output.readAllBytes(), StandardCharsets.UTF_8))
          .contains(
              "traceDigest=" + SeedRunner.runSeeds(1, REPLAYED_SEED_COUNT).traceDigest() + " ");
    } finally {
      process.destroy();
    }
  }
}
