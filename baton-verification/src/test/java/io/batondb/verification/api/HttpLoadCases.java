package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Chunk loads through HTTP. */
abstract class HttpLoadCases {
  private static final int CHUNK_ROW_COUNT = 2000;

  private final TestPair pair;
  private final String rows;
  private final String load;

  HttpLoadCases(TestPair pair) {
    this.pair = pair;
    String table = pair.createTable();
    rows = "/v1/tables/" + table + "/rows";
    load = "/v1/tables/" + table + "/loads/nightly";
  }

  private static String formatCsv(int step, String note) {
    return IntStream.range(0, CHUNK_ROW_COUNT)
        .mapToObj(index -> "p%d,%d,%s,,,,\n".formatted(index, step, note))
        .collect(Collectors.joining("", "parcel,step,note,weight,fragile,at,image\n", ""));
  }

  private HttpEndpoint.Reply putCsv(HttpEndpoint server, int chunkNumber, String csv) {
    return server.send("PUT", load + "/chunks/" + chunkNumber, csv, "Content-Type", "text/csv");
  }

  @Test
  void exportsOfOtherProgramsLoadExactlyWithTheirParameters() {
    HttpEndpoint server = pair.getActiveHttp();
    String query = "?columns=parcel,step,note,image&allowMissingColumns=true";
    String postgresql = "a\t1\tx\\ny\t\\\\xc8c9cacb\n";
    server
        .send("PUT", load + "/chunks/1" + query, postgresql, "Content-Type", "text/csv")
        .requireError(400, "INVALID_REQUEST", "--dialect postgresql");
    server
        .send(
            "PUT",
            load + "/chunks/1" + query + "&dialect=postgresql",
            postgresql,
            "Content-Type",
            "text/csv")
        .requireSuccess();
    String cqlsh = "a,2,z,0xc8c9ca\r\n";
    server
        .send("PUT", load + "/chunks/2" + query, cqlsh, "Content-Type", "text/csv")
        .requireError(400, "INVALID_REQUEST", "blobFormat");
    server
        .send(
            "PUT",
            load + "/chunks/2" + query + "&blobFormat=hex",
            cqlsh,
            "Content-Type",
            "text/csv")
        .requireSuccess();
    assertThat(server.readColumn(rows + "/a", "note")).containsExactly("x\ny", "z");
    assertThat(server.readColumn(rows + "/a", "image")).containsExactly("yMnKyw==", "yMnK");
  }

  @Test
  void loadContinuesOnTheNewActiveAndAnOldChunkOverwritesNothing() throws Exception {
    HttpEndpoint first = pair.getActiveHttp();
    assertThat(putCsv(first, 1, formatCsv(1, "loaded")).requireSuccess().path("nextChunk").asLong())
        .isEqualTo(2);
    first.send("POST", rows, "{\"parcel\":\"p7\",\"step\":1,\"note\":\"newer\"}").requireSuccess();
    pair.switchOver();
    HttpEndpoint second = pair.getActiveHttp();
    putCsv(first, 2, formatCsv(2, "refused")).requireError(503, "NOT_ACTIVE", "role");
    putCsv(second, 1, formatCsv(1, "loaded")).requireSuccess();
    second
        .send(
            "PUT",
            load + "/chunks/2",
            "{\"parcel\":\"p7\",\"step\":2,\"note\":\"json\"}\n",
            "Content-Type",
            "application/x-ndjson")
        .requireSuccess();
    assertThat(second.readColumn(rows + "/p7", "note")).containsExactly("newer", "json");
    assertThat(second.readColumn(rows + "?limit=10000", "note")).hasSize(CHUNK_ROW_COUNT + 1);
    TestPair.waitUntil(
        () -> first.get(load).requireSuccess().path("replicatedChunk").asLong(0) == 2);
    assertThat(
            pair.getHttp(pair.getActiveCluster() + "-2")
                .send("POST", load + "/complete", "")
                .requireSuccess()
                .path("nextChunk")
                .asLong())
        .isEqualTo(3);
    putCsv(second, 3, formatCsv(3, "late")).requireError(409, "CONFLICT", "complete");
  }

  @Test
  void gapNamesTheNextChunk() {
    HttpEndpoint active = pair.getActiveHttp();
    putCsv(active, 1, formatCsv(1, "")).requireSuccess();
    assertThat(
            putCsv(active, 3, formatCsv(3, ""))
                .requireError(409, "SEQUENCE_GAP", "nextChunk=2")
                .path("nextChunk")
                .asLong())
        .isEqualTo(2);
    active
        .send("POST", load + "/complete?chunkCount=3", "")
        .requireError(409, "SEQUENCE_GAP", "nextChunk=2");
  }

  @Test
  void chunkWithOtherContentIsRefused() {
    HttpEndpoint active = pair.getActiveHttp();
    putCsv(active, 1, formatCsv(1, "original")).requireSuccess();
    assertThat(
            putCsv(active, 1, formatCsv(1, "other"))
                .requireError(409, "CHUNK_MISMATCH", "content")
                .path("retryable")
                .asBoolean())
        .isFalse();
    assertThat(active.readColumn(rows + "?limit=10000", "note")).containsOnly("original");
  }

  @Test
  void invalidLastLineRefusesTheWholeChunk() {
    HttpEndpoint active = pair.getActiveHttp();
    putCsv(active, 1, formatCsv(1, "") + "p,seven,,,,,\n")
        .requireError(400, "INVALID_REQUEST", "chunk 1:" + (CHUNK_ROW_COUNT + 2) + ": column step");
    assertThat(active.readColumn(rows, "note")).isEmpty();
    active.get(load).requireError(404, "NOT_FOUND", "nightly");
  }
}
