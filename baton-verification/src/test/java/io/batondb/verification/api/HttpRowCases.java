package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Json;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Tables, rows and roles through HTTP. */
abstract class HttpRowCases {
  private final TestPair pair;
  private final String table;
  private final String rows;
  private final HttpEndpoint active;

  HttpRowCases(TestPair pair) {
    this.pair = pair;
    table = pair.createTable();
    rows = "/v1/tables/" + table + "/rows";
    active = pair.getActiveHttp();
  }

  private static String formatRow(String parcel, int step, String note) {
    return "{\"parcel\":\"%s\",\"step\":%d,\"note\":\"%s\"}".formatted(parcel, step, note);
  }

  private HttpEndpoint.Reply putSequenced(HttpEndpoint server, int sequence, String note) {
    return server.send(
        "POST",
        rows,
        formatRow("a", 1, note),
        "Baton-Producer",
        table,
        "Baton-Sequence",
        String.valueOf(sequence));
  }

  @Test
  void tableCreationIsIdempotentAndVisibleOnEveryServer() {
    String path = "/v1/tables/created";
    String schema = "{\"columns\":[{\"name\":\"id\",\"type\":\"bigint\"}],\"partitionKey\":\"id\"}";
    JsonNode created =
        pair.getHttp(pair.getStandbyCluster() + "-2").send("PUT", path, schema).requireSuccess();
    active.send("POST", path + "/rows", "{\"id\":7}").requireSuccess();
    assertThat(active.send("PUT", path, schema).requireSuccess())
        .isEqualTo(created)
        .isEqualTo(active.get(path).requireSuccess());
    assertThat(active.get("/v1/tables").requireSuccess().path("tables")).contains(created);
    active
        .send("PUT", path, schema.replace("bigint", "text"))
        .requireError(409, "CONFLICT", "created");
  }

  @Test
  void everyTypeRoundTripsThroughAnotherServer() {
    String row =
        """
        {"parcel":"a/b +é","step":-9223372036854775808,"note":null,"weight":1.5,"fragile":true,"at":"2027-01-08T09:30:00.000001Z","image":"AP8="}\
        """;
    assertThat(active.send("POST", rows, row).requireSuccess().propertyNames())
        .containsExactly("epoch", "partition", "position", "version");
    JsonNode page =
        pair.getHttp(pair.getActiveCluster() + "-2")
            .get(rows + "/a%2Fb%20+%C3%A9")
            .requireSuccess();
    assertThat(page.path("rows")).containsExactly(Json.MAPPER.readTree(row));
    assertThat(page.path("nextPageToken").isNull()).isTrue();
  }

  @Test
  void emptyTextIsABound() {
    String path = "/v1/tables/" + table + "_text";
    String schema =
        """
        {"columns": [{"name": "k", "type": "text"}, {"name": "s", "type": "text"}],
         "partitionKey": "k", "sortKey": ["s"]}
        """;
    active.send("PUT", path, schema).requireSuccess();
    active
        .send("POST", path + "/rows", "[{\"k\":\"a\",\"s\":\"\"},{\"k\":\"a\",\"s\":\"b\"}]")
        .requireSuccess();
    assertThat(active.readColumn(path + "/rows/a?to=", "s")).isEmpty();
    assertThat(active.readColumn(path + "/rows/a?from=", "s")).containsExactly("", "b");
  }

  @Test
  void queriesAreBoundedOrderedAndPaged() {
    active
        .send(
            "POST",
            rows,
            IntStream.range(0, 10).mapToObj(step -> formatRow("a", step, "")).toList().toString())
        .requireSuccess();
    active.send("DELETE", rows + "/a/4", "").requireSuccess();
    assertThat(active.readColumn(rows + "/a?from=2&to=6&reverse=true", "step"))
        .containsExactly("5", "3", "2");
    assertThat(active.readColumn(rows + "/a?from=&to=2&reverse=&limit=&pageToken=", "step"))
        .containsExactly("0", "1");
    assertThat(active.readColumn(rows + "/a/3", "step")).containsExactly("3");
    assertThat(active.readColumn(rows + "/a/4", "step")).isEmpty();
    assertThat(active.readColumn(rows + "/absent", "step")).isEmpty();
    assertThat(active.readColumn(rows, "step")).hasSize(9);
    String token =
        active.get(rows + "/a?limit=7").requireSuccess().path("nextPageToken").asString();
    assertThat(active.readColumn(rows + "/a?limit=7&pageToken=" + token, "step"))
        .containsExactly("8", "9");
    active.get(rows + "/b?pageToken=" + token).requireError(400, "INVALID_REQUEST", "pageToken");
  }

  @Test
  void arrayHasOneResultPerRow() {
    var body =
        List.of(
            formatRow("a", 1, ""),
            "{\"parcel\":{\"x\":[1]},\"step\":2}",
            "7",
            "[[]]",
            "{\"parcel\":\"a\"}",
            formatRow("a", 3, ""));
    HttpEndpoint.Reply reply = active.send("POST", rows, body.toString());
    assertThat(reply.status()).isEqualTo(207);
    assertThat(reply.json().valueStream().map(result -> result.has("position")))
        .containsExactly(true, false, false, false, false, true);
    assertThat(reply.json().path(4).path("message").asString()).contains("step");
    assertThat(active.readColumn(rows + "/a", "step")).containsExactly("1", "3");
    assertThat(active.send("POST", rows, "[]").requireSuccess()).isEmpty();
  }

  @Test
  void largeArrayIsCommittedInOrder() {
    String body =
        IntStream.range(0, 20_000)
            .mapToObj(index -> formatRow("p" + index % 50, 0, "n" + index))
            .toList()
            .toString();
    assertThat(active.send("POST", rows, body).requireSuccess()).hasSize(20_000);
    assertThat(active.readColumn(rows + "/p49", "note")).containsExactly("n19999");
  }

  @Test
  void newColumnIsAcceptedAtOnce() {
    active.send("POST", rows, formatRow("a", 1, "")).requireSuccess();
    pair.client.addColumn(table, new Column("depot", ColumnType.TEXT));
    active.send("POST", rows, "{\"parcel\":\"a\",\"step\":2,\"depot\":\"d\"}").requireSuccess();
    assertThat(active.readColumn(rows + "/a/2", "depot")).containsExactly("d");
  }

  @Test
  void standbyRefusesWritesAndStrongReadsButServesStaleReads() throws Exception {
    HttpEndpoint standby = pair.getHttp(pair.getStandbyCluster() + "-1");
    JsonNode error =
        standby
            .send("POST", rows, formatRow("a", 1, "refused"))
            .requireError(503, "NOT_ACTIVE", pair.getStandbyCluster());
    assertThat(error.path("retryable").asBoolean()).isTrue();
    assertThat(error.path("active").asString()).isEqualTo(pair.getActiveCluster());
    standby.send("DELETE", rows + "/a/1", "").requireError(503, "NOT_ACTIVE", "role");
    standby.get(rows + "/a").requireError(503, "NOT_ACTIVE", "role");
    standby.get("/v1/health/active").requireError(503, "NOT_ACTIVE", "does not accept writes");
    active.send("POST", rows, formatRow("a", 2, "saved")).requireSuccess();
    TestPair.waitUntil(
        () -> standby.readColumn(rows + "/a?consistency=stale", "note").equals(List.of("saved")));
    TestPair.waitUntil(() -> standby.get("/v1/health/ready").status() == 200);
    assertThat(
            standby
                .get("/v1/status")
                .requireSuccess()
                .path("clusters")
                .path(pair.getActiveCluster())
                .path("role")
                .asString())
        .isEqualTo("Active");
  }

  @Test
  void retryIsAppliedOnceAcrossASwitchoverAndTheOldEpochIsRefused() throws Exception {
    JsonNode receipt = putSequenced(active, 0, "first").requireSuccess();
    active
        .send(
            "POST",
            rows,
            formatRow("a", 1, "newer"),
            "Baton-Epoch",
            receipt.path("epoch").asString())
        .requireSuccess();
    long epoch = pair.switchOver();
    HttpEndpoint promoted = pair.getActiveHttp();
    putSequenced(active, 1, "refused").requireError(503, "NOT_ACTIVE", "role");
    assertThat(putSequenced(promoted, 0, "first").requireSuccess()).isEqualTo(receipt);
    JsonNode error =
        promoted
            .send(
                "POST", rows, formatRow("a", 1, "stale"), "Baton-Epoch", String.valueOf(epoch - 1))
            .requireError(409, "STALE_EPOCH", "epoch=" + epoch);
    assertThat(error.path("epoch").asLong()).isEqualTo(epoch);
    assertThat(promoted.readColumn(rows + "/a", "note")).containsExactly("newer");
  }

  @Test
  void skippedSequenceIsNotAcknowledged() {
    putSequenced(active, 5, "five").requireSuccess();
    putSequenced(active, 4, "four").requireError(409, "CONFLICT", "Baton-Sequence=4");
    assertThat(active.readColumn(rows + "/a", "note")).containsExactly("five");
  }

  @Test
  void pipelinedRequestsTakeEffectInOrder() throws IOException {
    String row = formatRow("a", 1, "pipelined");
    String read = "GET %s/a HTTP/1.1\r\n\r\n".formatted(rows);
    String requests =
        "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s%sDELETE %s/a/1 HTTP/1.1\r\n\r\n%sNONSENSE\r\n\r\n"
            .formatted(rows, row.length(), row, read, rows, read);
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(active.baseUrl()).getPort())) {
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .containsSubsequence(
              "position",
              "pipelined",
              "position",
              "\"rows\":[]",
              "HTTP/1.1 400",
              "malformed HTTP request");
    }
  }

  @Test
  void manyKeysGetOnePageEachWhoseTokenContinuesItsKey() {
    List<String> body =
        IntStream.range(0, 90)
            .mapToObj(index -> formatRow("p" + index / 3, index % 3, "n" + index))
            .toList();
    active.send("POST", rows, body.toString()).requireSuccess();
    String queries = "/v1/tables/" + table + "/queries";

    JsonNode pages =
        active
            .send(
                "POST",
                queries + "?reverse=true&from=1&limit=1",
                "[\"p20\",\"absent\",\"p1\",\"p20\"]")
            .requireSuccess();

    assertThat(pages)
        .extracting(page -> page.path("rows").findValuesAsString("note"))
        .containsExactly(List.of("n62"), List.of(), List.of("n5"), List.of("n62"));
    assertThat(pages.get(1).get("nextPageToken").isNull()).isTrue();
    assertThat(
            active.readColumn(
                rows
                    + "/p1?reverse=true&from=1&pageToken="
                    + pages.get(2).get("nextPageToken").asString(),
                "note"))
        .containsExactly("n4");
    assertThat(active.send("POST", queries, "[]").requireSuccess()).isEmpty();
    HttpEndpoint standby = pair.getHttp(pair.getStandbyCluster() + "-1");
    standby.send("POST", queries, "[\"p1\"]").requireError(503, "NOT_ACTIVE", "");
    assertThat(standby.send("POST", queries + "?consistency=stale", "[\"p1\"]").requireSuccess())
        .hasSize(1);
  }

  @Test
  void invalidKeyOfManyIsNamedByItsIndex() {
    String queries = "/v1/tables/" + table + "/queries";
    for (String key : List.of("7", "null", "{}", "[\"a\"]")) {
      active
          .send("POST", queries, "[\"a\",%s]".formatted(key))
          .requireError(400, "INVALID_REQUEST", "index=1");
    }
    active
        .send("POST", queries, "{}")
        .requireError(400, "INVALID_REQUEST", "an array of partition keys");
    active.send("POST", queries, "[\"a\"").requireError(400, "INVALID_REQUEST", "invalid JSON");
    active
        .send("POST", queries + "?pageToken=a", "[]")
        .requireError(400, "INVALID_REQUEST", "pageToken");
    active
        .send("POST", queries, Collections.nCopies(1001, "\"a\"").toString())
        .requireError(413, "TOO_LARGE", "1000 keys");
  }
}
