package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories that earlier releases wrote. {@code -Dbatondb.createFixture=NAME}
 * first adds one that this build writes. A released fixture is never changed or deleted.
 */
class DataFixtureTest {
  private static final Path FIXTURES = Path.of("src", "test", "fixtures");
  private static final String EXPECTED_ROWS_SUFFIX = ".jsonl";
  private static final List<String> TABLES = List.of("scans", "expiring");
  private static final int ROW_COUNT = 200;

  @BeforeAll
  static void createRequestedFixture(@TempDir Path directory) throws Exception {
    String name = System.getProperty("batondb.createFixture");
    if (name == null) {
      return;
    }
    try (var pair = new FixturePair(directory)) {
      pair.create();
      writeRows(pair, directory);
      waitForRowFiles(directory.resolve("data"));
      pair.waitUntilHealthy();
      pair.runCommand("switchover --to west --max-pause 1m");
      pair.runCommand("put scans parcel=after step=1 depot=York");
      for (String table : TABLES) {
        Files.writeString(
            directory.resolve("data").resolve(table + EXPECTED_ROWS_SUFFIX),
            pair.runCommand("export " + table).out());
      }
      pair.runCommand("verify");
    }
    Path file = Files.createDirectories(FIXTURES).resolve(name + ".zip");
    Files.deleteIfExists(file);
    try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
      copyTree(directory.resolve("data"), archive.getPath("/"));
    }
  }

  private static void writeRows(FixturePair pair, Path directory) throws IOException {
    pair.runCommand(
        "table create scans --partition-key parcel --sort-key step"
            + " --columns parcel:text,step:bigint,weight:double,fragile:boolean,at:timestamp,image:blob");
    pair.runCommand("table create expiring --partition-key id --columns id:bigint --ttl 36500d");
    pair.runCommand("put expiring id=1");
    Path file =
        Files.write(
            directory.resolve("rows.jsonl"),
            IntStream.range(0, ROW_COUNT).mapToObj(DataFixtureTest::formatRow).toList());
    pair.runCommand("load scans", file.toString());
    pair.runCommand("table add-column scans depot:text");
    pair.runCommand("put scans parcel=deleted step=1");
    pair.runCommand("delete scans deleted 1");
  }

  /**
   * Waits for the periodic save, so that the fixture has rows in both the row store and the log.
   */
  private static void waitForRowFiles(Path data) throws IOException, InterruptedException {
    for (String cluster : FixturePair.CLUSTERS) {
      File rows = data.resolve(cluster + "-1").resolve("rows").toFile();
      Polling.Condition hasFiles =
          () -> rows.list((_, name) -> name.endsWith(".sst")).length > TABLES.size() + 1;
      assertThat(Polling.waitUntil(FixturePair.TIMEOUT, hasFiles)).isTrue();
    }
  }

  private static String formatRow(int step) {
    return "{\"parcel\":\"P\\u00e4%d\",\"step\":%d,\"weight\":1.5,\"fragile\":true,\"at\":\"2027-01-08T09:30:00Z\",\"image\":\"AAH/\"}"
        .formatted(step % 20, step);
  }

  static List<String> listFixtures() {
    return List.of(FIXTURES.toFile().list());
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensWithEveryRowAndSwitchesOver(String fixture, @TempDir Path directory) throws Exception {
    Path data = directory.resolve("data");
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURES.resolve(fixture))) {
      copyTree(archive.getPath("/"), data);
    }
    try (var pair = new FixturePair(directory)) {
      pair.open();
      assertThat(pair.runCommand("status --json").parseJson().get("epoch").asLong()).isEqualTo(2);
      assertThat(pair.runCommand("history").out()).contains("completed");
      for (String table : TABLES) {
        List<String> expectedRows = Files.readAllLines(data.resolve(table + EXPECTED_ROWS_SUFFIX));
        for (String cluster : FixturePair.CLUSTERS) {
          assertThat(pair.runCommand("export " + table, "--cluster=" + cluster).out().lines())
              .isNotEmpty()
              .containsExactlyInAnyOrderElementsOf(expectedRows);
        }
      }
      pair.runCommand("put scans parcel=new step=1");
      pair.runCommand("switchover --to east --max-pause 1m");
      assertThat(pair.runCommand("export scans").out().lines()).hasSize(ROW_COUNT + 2);
      pair.runCommand("verify");
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Path copy = target.resolve(source.relativize(file).toString());
        if (Files.isDirectory(file)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }
}
