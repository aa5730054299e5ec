package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.ChangeOptions;
import io.batondb.client.ChangePage;
import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import io.batondb.verification.process.CommandResult;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A table's change feed through the Java client, over HTTP and in the command line. */
abstract class ChangeFeedCases {
  private final TestPair pair;
  private final BatonClient client;
  private final String table;

  @TempDir Path directory;

  ChangeFeedCases(TestPair pair) {
    this.pair = pair;
    client = pair.client;
    table = pair.createTable() + "_followed";
    runCommand(
            "table create "
                + table
                + " --columns parcel:text,step:bigint,at:timestamp --partition-key parcel --sort-key step --change-retention 1h")
        .requireStatus(ExitStatus.OK);
  }

  private CommandResult runCommand(String commandLine) {
    return CommandResult.execute(
        List.of(
            (commandLine + " --config " + pair.deployment.getClientConfigFile(Site.EAST))
                .split(" ")));
  }

  /** Returns once the feed has {@code changeCount} changes. */
  private void awaitChanges(int changeCount) throws Exception {
    TestPair.waitUntil(() ->
        client.readChanges(table, ChangeOptions.DEFAULT).streamChanges().count() == changeCount);
  }

  @Test
  void commandContinuesAtItsCursorAfterASwitchover() throws Exception {
    String command = "changes " + table + " --cursor " + directory.resolve("cursor");
    Receipt receipt = client.put(table, Map.of("parcel", "a", "step", 1, "at", Instant.EPOCH));
    awaitChanges(1);
    assertThat(runCommand(command).out())
        .isEqualTo(
            """
            {"operation":"put","row":{"parcel":"a","step":1,"at":"1970-01-01T00:00:00Z"},"partition":%d,"position":%d,"version":%d}
            """
                .formatted(receipt.partition(), receipt.position(), receipt.version()));

    pair.switchOver();
    client.delete(table, Map.of("parcel", "a", "step", 1));
    client.deleteRange(table, KeyRange.of("a").withFrom(2L));
    awaitChanges(3);
    assertThat(runCommand(command).out().lines())
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .startsWith("{\"operation\":\"delete\",\"row\":{\"parcel\":\"a\",\"step\":1},"),
            line ->
                assertThat(line)
                    .startsWith(
                        "{\"operation\":\"deleteRange\",\"row\":{\"parcel\":\"a\"},\"from\":[2],\"to\":[],"));
    assertThat(runCommand(command + " --json").requireStatus(ExitStatus.OK).parseJson()).isEmpty();
    assertThat(runCommand("changes " + table + " --json").parseJson()).hasSize(3);
    runCommand("changes " + table + " --share 4/4").requireStatus(ExitStatus.WRONG_USAGE);
  }

  @Test
  void serverOfTheStandbyWaitsForAChangeOverHttp() {
    HttpEndpoint standby = pair.getHttp(pair.getStandbyCluster() + "-1");
    String path = "/v1/tables/" + table + "/changes";
    JsonNode first = standby.get(path + "?start=latest").requireSuccess();
    assertThat(first.path("caughtUp").asBoolean()).isTrue();
    CompletableFuture<JsonNode> next =
        CompletableFuture.supplyAsync(() ->
            standby
                .get(path + "?wait=20s&cursor=" + first.path("cursor").asString())
                .requireSuccess());
    client.put(table, Map.of("parcel", "b", "step", 1));

    assertThat(next.join().path("changes"))
        .singleElement()
        .matches(change -> change.at("/row/parcel").asString().equals("b"));
    standby.get(path + "?cursor=abc").requireError(400, "INVALID_REQUEST", "cursor=");
    standby.get(path + "?wait=1h").requireError(400, "INVALID_REQUEST", "wait=1h");
    standby
        .get("/v1/tables/" + pair.createTable() + "/changes")
        .requireError(400, "INVALID_REQUEST", "no change feed");
  }

  @Test
  void commandAddsAFeedToATableWithRows() throws Exception {
    String plain = table + "_later";
    runCommand("table create " + plain + " --columns parcel:text --partition-key parcel")
        .requireStatus(ExitStatus.OK);
    client.put(plain, Map.of("parcel", "before"));
    assertThat(runCommand("table set-change-retention " + plain + " 10ms").err())
        .contains("changeRetention=");

    runCommand("table set-change-retention " + plain + " 1h").requireStatus(ExitStatus.OK);
    client.put(plain, Map.of("parcel", "after"));

    TestPair.waitUntil(() -> runCommand("changes " + plain).out().contains("after"));
    assertThat(runCommand("changes " + plain).out()).containsOnlyOnce("after");
  }

  @Test
  void copyOfSeveralPagesHasEveryRowOnce() {
    int rowCount = 60_000;
    for (int start = 0; start < rowCount; start += 5000) {
      client.putAll(
          table,
          IntStream.range(start, start + 5000)
              .mapToObj(step -> Map.of("parcel", "p" + step % 50, "step", step))
              .toList());
    }
    var steps = new ArrayList<Object>();
    ChangeOptions options = ChangeOptions.DEFAULT.withStart(ChangeOptions.Start.COPY);
    ChangePage page;
    do {
      page = client.readChanges(table, options);
      page.streamChanges()
          .filter(change -> change.position() == 0)
          .forEach(change -> steps.add(change.row().get("step")));
      options = options.withCursor(page.getCursor());
    } while (!page.isCaughtUp());

    assertThat(steps).hasSize(rowCount);
    assertThat(new HashSet<>(steps)).hasSize(rowCount);
  }
}
