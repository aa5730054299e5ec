package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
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
  private static final List<String> TABLES = List.of("scans", "expiring", "linked");
  private static final int LINKED_ROW_COUNT = 3;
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
      createLink(pair);
      waitForRowFiles(directory.resolve("data"));
      pair.waitUntilHealthy();
      pair.runCommand("switchover --to west --max-pause 1m");
      pair.runCommand("put scans parcel=after step=1 depot=York");
      pair.runOnThird("put linked id=3");
      pair.waitForRows("linked", LINKED_ROW_COUNT);
      for (String table : TABLES) {
        Files.writeString(
            directory.resolve("data").resolve(table + EXPECTED_ROWS_SUFFIX),
            pair.runCommand("export " + table).out());
      }
      pair.runCommand("verify");
    }
    FixtureArchive.pack(directory.resolve("data"), FIXTURES.resolve(name + ".zip"));
  }

  /** The first row arrives by the backfill, and the second by the log. */
  private static void createLink(FixturePair pair) throws IOException, InterruptedException {
    String createTable = "table create linked --partition-key id --columns id:bigint";
    pair.runCommand(createTable);
    pair.runOnThird(createTable);
    pair.runOnThird("put linked id=1");
    pair.runOnThird(
        "inbound create to-pair --target-config", pair.getClientFile("client").toString());
    pair.waitForRows("linked", 1);
    pair.runOnThird("put linked id=2");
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
    pair.runCommand("load scans --load-id nightly", file.toString());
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
    return List.of(FIXTURES.toFile().list((_, name) -> name.endsWith(".zip")));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensWithEveryRowAndSwitchesOver(String fixture, @TempDir Path directory) throws Exception {
    Path data = directory.resolve("data");
    FixtureArchive.unpack(FIXTURES.resolve(fixture), data);
    try (var pair = new FixturePair(directory)) {
      pair.open();
      assertThat(pair.runCommand("status --json").parseJson().get("epoch").asLong()).isEqualTo(2);
      assertThat(pair.runCommand("history").out()).contains("completed");
      for (String table : pair.hasThirdCluster() ? TABLES : TABLES.subList(0, 2)) {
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
      if (pair.hasThirdCluster()) {
        pair.runOnThird("put linked id=4");
        pair.waitForRows("linked", LINKED_ROW_COUNT + 1);
      }
      pair.runCommand("verify");
    }
  }
}
