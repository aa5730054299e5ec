package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * What a fixture holds: every column type, expiry windows, tombstones, a complete and an open load,
 * a named producer, a link, a final loss report, and rows both in row files and only in the log.
 */
final class FixtureContent {
  static final List<String> TABLES = List.of("scans", "expiring", "linked", "events");
  static final int LINKED_ROW_COUNT = 3;
  static final int ROW_COUNT = 200;

  /** The epoch after a failover and two switchovers. */
  static final long EPOCH = 4;

  private static final String OPEN_LOAD = "/v1/tables/events/loads/open";
  private static final String RECEIPT_FILE = "receipt.json";
  private static final String LOST_ROWS_FILE = "lost-rows.json";

  private static final String FAILOVER = "failover --to west --accept-data-loss";

  private FixtureContent() {}

  static Path getExpectedRowsFile(Path data, String table) {
    return data.resolve(table + ".jsonl");
  }

  static void write(FixturePair pair, Path directory) throws IOException, InterruptedException {
    Path data = directory.resolve("data");
    pair.create();
    writeRows(pair, directory);
    writeEvents(pair);
    createLink(pair);
    waitForRowFiles(data);
    failOverWithLoss(pair, data);
    pair.runCommand("switchover --to east --max-pause 1m");
    pair.waitUntilHealthy();
    pair.runCommand("switchover --to west --max-pause 1m");
    pair.runCommand("put scans parcel=after step=1 depot=York");
    pair.runCommand("delete events 2 2032-01-01T00:00:00Z");
    putChunk(pair, "west", 2);
    Files.writeString(data.resolve(RECEIPT_FILE), postNamedRow(pair).toString());
    pair.runOnThird("put linked id=3");
    pair.waitForRows("linked", LINKED_ROW_COUNT);
    for (String table : TABLES) {
      Files.writeString(getExpectedRowsFile(data, table), pair.runCommand("export " + table).out());
    }
    pair.runCommand("verify");
  }

  /** Checks what {@link #write} has stored beside the rows. West must be Active. */
  static void assertProducersAndLossReport(FixturePair pair, Path data)
      throws IOException, InterruptedException {
    assertThat(postNamedRow(pair).toString())
        .isEqualTo(Files.readString(data.resolve(RECEIPT_FILE)));
    assertThat(pair.sendHttp("west", "GET", OPEN_LOAD, "").get("nextChunk").asLong()).isEqualTo(3);
    putChunk(pair, "west", 2);
    assertThat(putChunk(pair, "west", 3).get("nextChunk").asLong()).isEqualTo(4);
    pair.sendHttp("west", "POST", OPEN_LOAD + "/complete?chunkCount=3", "");
    Path lostRows = data.resolveSibling(LOST_ROWS_FILE);
    pair.runCommand("loss-report --epoch 2 --rows", lostRows.toString());
    assertThat(Files.readAllLines(lostRows))
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(data.resolve(LOST_ROWS_FILE)));
  }

  /** The rows expire in different windows, none before 2111. */
  private static void writeEvents(FixturePair pair) throws IOException, InterruptedException {
    pair.runCommand(
        "table create events --partition-key id --sort-key at --columns id:bigint,at:timestamp"
            + " --ttl 36500d --ttl-column at");
    for (int id = 1; id <= 6; id++) {
      pair.runCommand("put events id=%d at=%d-01-01T00:00:00Z".formatted(id, 1992 + 20 * id));
    }
    pair.runCommand("delete events 3 2052-01-01T00:00:00Z");
    putChunk(pair, "east", 1);
  }

  private static JsonNode putChunk(FixturePair pair, String cluster, int chunkNumber)
      throws IOException, InterruptedException {
    var csv = new StringBuilder("id,at\n");
    for (int index = 0; index < 10; index++) {
      csv.append(100 * chunkNumber + index).append(",2040-01-01T00:00:00Z\n");
    }
    String path = OPEN_LOAD + "/chunks/" + chunkNumber;
    return pair.sendHttp(cluster, "PUT", path, csv.toString(), "Content-Type", "text/csv");
  }

  private static JsonNode postNamedRow(FixturePair pair) throws IOException, InterruptedException {
    return pair.sendHttp(
        "west",
        "POST",
        "/v1/tables/events/rows",
        "{\"id\":50,\"at\":\"2040-01-01T00:00:00Z\"}",
        "Baton-Producer",
        "scanner",
        "Baton-Sequence",
        "7");
  }

  /** East acknowledges two puts and a delete while west is stopped, and is then failed over. */
  private static void failOverWithLoss(FixturePair pair, Path data)
      throws IOException, InterruptedException {
    pair.waitUntilHealthy();
    pair.stopCluster("west");
    pair.runCommand("put events id=90 at=2040-01-01T00:00:00Z");
    pair.runCommand("put scans parcel=lost step=1");
    pair.runCommand("delete events 4 2072-01-01T00:00:00Z");
    pair.stopCluster("east");
    pair.startCluster("west");
    assertThat(
            Polling.waitUntil(
                FixturePair.TIMEOUT,
                () -> pair.tryCommand("client", FAILOVER).exitStatus() == ExitStatus.OK))
        .isTrue();
    pair.startCluster("east");
    pair.runCommand("loss-report --wait 2m --rows", data.resolve(LOST_ROWS_FILE).toString());
    pair.runCommand("rejoin east");
    pair.waitUntilHealthy();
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
            IntStream.range(0, ROW_COUNT).mapToObj(FixtureContent::formatRow).toList());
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
      Polling.Condition hasFiles = () -> rows.list((_, name) -> name.endsWith(".run")).length > 1;
      assertThat(Polling.waitUntil(FixturePair.TIMEOUT, hasFiles)).isTrue();
    }
  }

  private static String formatRow(int step) {
    return "{\"parcel\":\"P\\u00e4%d\",\"step\":%d,\"weight\":1.5,\"fragile\":true,\"at\":\"2027-01-08T09:30:00Z\",\"image\":\"AAH/\"}"
        .formatted(step % 20, step);
  }
}
