package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Sequences of {@code Baton-Producer} that are used again. */
abstract class HttpProducerCases {
  private final TestPair pair;
  private final String producer;
  private final String rows;

  HttpProducerCases(TestPair pair) {
    this.pair = pair;
    producer = pair.createTable();
    rows = "/v1/tables/" + producer + "/rows";
  }

  private HttpEndpoint.Reply sendSequenced(String method, String path, String body, long sequence) {
    return pair.getActiveHttp()
        .send(method, path, body, "Baton-Producer", producer, "Baton-Sequence", "" + sequence);
  }

  /**
   * A server that has sent a slow request a second time does not know the outcome of the first
   * attempt, and wraps the conflict in a 503. Only that response is retried, as a producer must.
   */
  private static void requireConflict(Supplier<HttpEndpoint.Reply> request, String expectedText) {
    long deadlineNanos = System.nanoTime() + TestPair.TIMEOUT.toNanos();
    HttpEndpoint.Reply reply = request.get();
    while (reply.status() == 503 && System.nanoTime() - deadlineNanos < 0) {
      assertThat(reply.json().path("message").asString())
          .containsSubsequence("may have been applied", expectedText);
      reply = request.get();
    }
    reply.requireError(409, "CONFLICT", expectedText);
  }

  private HttpEndpoint.Reply putRow(long sequence, String parcel, String note) {
    return sendSequenced("POST", rows, formatRow(parcel, note), sequence);
  }

  private static String formatRow(String parcel, String note) {
    return "{\"parcel\":\"%s\",\"step\":1,\"note\":\"%s\"}".formatted(parcel, note);
  }

  @Test
  void sequenceWithOtherContentIsRefusedInEveryPartitionOfBothClusters() throws Exception {
    JsonNode receipt = putRow(1, "p0", "first").requireSuccess();
    putRow(2, "p1", "second").requireSuccess();
    String otherRows = "/v1/tables/" + pair.createTable() + "/rows";
    for (int round = 0; round < 2; round++) {
      for (int parcel = 0; parcel < 20; parcel++) {
        long sequence = 1L + parcel % 2;
        String key = "p" + parcel / 2;
        requireConflict(() -> putRow(sequence, key, "rebooted"), "a sequence above 2");
      }
      requireConflict(
          () -> sendSequenced("POST", otherRows, formatRow("p0", "first"), 1), "other content");
      requireConflict(() -> sendSequenced("DELETE", rows + "/p0/1", "", 1), "other content");
      assertThat(putRow(1, "p0", "first").requireSuccess()).isEqualTo(receipt);
      pair.switchOver();
    }
    assertThat(pair.getActiveHttp().readColumn(rows, "note"))
        .containsExactlyInAnyOrder("first", "second");
    assertThat(pair.getActiveHttp().readColumn(otherRows, "note")).isEmpty();
    putRow(3, "p0", "rebooted").requireSuccess();
  }

  @Test
  void retryInAnotherSpellingGetsTheOriginalReceipt() {
    String original =
        "{\"parcel\":\"é\",\"step\":1,\"weight\":1.5,\"at\":\"2027-01-08T09:30:00Z\"}";
    String retry =
        """
        { "at": "2027-01-08T10:30:00.000+01:00", "weight": 15e-1, "note": null,
          "step": "1", "parcel": "\\u00e9" }
        """;
    assertThat(sendSequenced("POST", rows, original, 0).requireSuccess())
        .isEqualTo(sendSequenced("POST", rows, retry, 0).requireSuccess());
  }

  @Test
  void sequenceThatIsTooOldToCompareIsRefused() {
    IntStream.range(0, 40).forEach(index -> putRow(index, "p" + index, "first").requireSuccess());
    requireConflict(() -> putRow(0, "new", "rebooted"), "cannot be verified");
    requireConflict(() -> putRow(7, "p7", "first"), "a sequence above 39");
    putRow(8, "p8", "first").requireSuccess();
    assertThat(pair.getActiveHttp().readColumn(rows, "note")).hasSize(40).containsOnly("first");
  }

  @Test
  void arrayIsAppliedOnceInEveryPartitionOfBothClusters() throws Exception {
    List<String> first =
        IntStream.range(0, 60)
            .mapToObj(index -> formatRow("p" + index % 40, "first" + index))
            .toList();
    JsonNode receipts = sendSequenced("POST", rows, first.toString(), 1).requireSuccess();
    assertThat(receipts).hasSize(60).doesNotHaveDuplicates();
    assertThat(pair.getActiveHttp().readColumn(rows + "/p7", "note")).containsExactly("first47");
    List<String> later =
        IntStream.range(0, 40).mapToObj(index -> formatRow("p" + index, "later")).toList();
    pair.getActiveHttp().send("POST", rows, later.toString()).requireSuccess();

    for (int round = 0; round < 2; round++) {
      assertThat(sendSequenced("POST", rows, first.toString(), 1).requireSuccess())
          .isEqualTo(receipts);
      requireConflict(
          () -> sendSequenced("POST", rows, first.subList(1, 60).toString(), 1), "other content");
      pair.switchOver();
    }

    assertThat(pair.getActiveHttp().readColumn(rows, "note")).hasSize(40).containsOnly("later");
  }

  @Test
  void retryOfAnArrayWithAnInvalidRowGetsTheSameResults() {
    String body =
        List.of(formatRow("a", "valid"), "{\"parcel\":7}", formatRow("b", "valid")).toString();
    HttpEndpoint.Reply reply = sendSequenced("POST", rows, body, 0);
    assertThat(reply.status()).isEqualTo(207);
    assertThat(reply.json())
        .extracting(result -> result.has("position"))
        .containsExactly(true, false, true);
    assertThat(sendSequenced("POST", rows, body, 0)).isEqualTo(reply);
    assertThat(sendSequenced("POST", rows, "[]", 1).requireSuccess()).isEmpty();
  }

  @Test
  void atomicArrayIsWrittenWholeAndOnceOrNotAtAll() {
    String atomicRows = rows + "?atomic=true";
    String valid = formatRow("a", "first");
    sendSequenced("POST", atomicRows, List.of(valid, formatRow("b", "first")).toString(), 0)
        .requireError(400, "INVALID_REQUEST", "index=1 has another partition key");
    sendSequenced("POST", atomicRows, List.of(valid, "{\"parcel\":\"a\"}").toString(), 0)
        .requireError(400, "INVALID_REQUEST", "index=1");
    sendSequenced("POST", atomicRows, "[]", 0)
        .requireError(400, "INVALID_REQUEST", "at least one row");
    assertThat(pair.getActiveHttp().readColumn(rows, "note")).isEmpty();

    String body = List.of(valid, valid.replace("\"step\":1", "\"step\":2")).toString();
    JsonNode receipt = sendSequenced("POST", atomicRows, body, 0).requireSuccess();
    pair.getActiveHttp().send("POST", rows, formatRow("a", "later")).requireSuccess();

    assertThat(receipt.has("position")).isTrue();
    assertThat(sendSequenced("POST", atomicRows, body, 0).requireSuccess()).isEqualTo(receipt);
    assertThat(pair.getActiveHttp().readColumn(rows, "note")).containsExactly("later", "first");
  }
}
