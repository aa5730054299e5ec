package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.Site;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.process.workload.HttpCaller;
import io.batondb.verification.process.workload.RecordedLoad;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Producers that continue on the new Active, once and in order. */
class ProducerProcessTest extends ProcessTestBase {
  @Test
  void partlySavedChunkAndLaggingInboundLinkFinishOnTheNewActive() throws Exception {
    workloads.startAllPaths();
    PausedLoader loader = PausedLoader.start(deployment);
    loader.process().kill();
    long committedChunkCount = Collections.min(loader.load().fetchCursors()) - 1;

    faults.setLink(Site.EAST, Site.THIRD, link -> link.withCut(true));
    var inbound = RecordingClient.create(deployment, Site.THIRD, "inbound-counter");
    var reader = RecordingClient.create(deployment, Site.WEST, "reader");
    var counter = new RowKey("counter", 0);
    String lastValue =
        Stream.generate(() -> inbound.put(counter)).limit(200).toList().getLast().getValue();
    assertThat(reader.readValue(counter, ReadOptions.STRONG)).isNull();

    CommandProcess switchover =
        new Commands(deployment, Site.WEST).start("switchover --to west --now --max-pause 2m");
    // The audit requires that these reads never go backwards.
    deployment.waitUntil(
        "the last inbound row had arrived",
        () -> lastValue.equals(reader.readValue(counter, ReadOptions.STRONG)));
    requireCompleted(switchover.waitForResult(), WEST);
    faults.healLinks();

    JsonNode report = loader.acknowledge(loader.runAgain(commands));
    assertThat(report.path("resumedRowCount").asInt()).isBetween(1, PausedLoader.ROW_COUNT - 1);
    assertThat(report.path("chunkCount").asLong()).isGreaterThan(committedChunkCount);
    finishAndAudit();
  }

  @Test
  @Tag("short-run")
  void chunkAndRowThatAreResentToTheNewActiveOverwriteNothing() throws Exception {
    HttpCaller http = deployment.addResource(new HttpCaller(deployment));
    List<RowKey> keys = RowKey.listKeysByPartition(deployment.getTable().partitionCount());
    var load = new RecordedLoad(deployment, "resent");
    List<String> chunks = List.of(load.addRows(keys), load.addRows(keys));
    sendUntilSuccess("east-1", server -> http.sendChunk(server, load, 1, chunks.get(0)));
    sendUntilSuccess("east-2", server -> http.sendChunk(server, load, 2, chunks.get(1)));
    load.acknowledgeRows();

    RowKey key = keys.getFirst();
    Write write =
        deployment.getHistory().createWriter("producer", WritePath.HTTP).beginPut(key.getName());
    HttpCaller.Attempt put =
        server ->
            http.sendWrite(server, key, write, "Baton-Producer", "app", "Baton-Sequence", "1");
    JsonNode receipt = sendUntilSuccess("east-1", put);
    var client = RecordingClient.create(deployment, Site.EAST, "client");
    client.put(key);
    List<String> expectedValues = readValues(client, keys);

    switchOver(WEST);
    JsonNode committed =
        sendUntilSuccess("west-1", server -> http.sendChunk(server, load, 1, chunks.get(0)));
    assertThat(committed.path("nextChunk").asLong()).isEqualTo(3);
    assertThat(sendUntilSuccess("west-2", put)).isEqualTo(receipt);
    assertThat(readValues(client, keys)).isEqualTo(expectedValues);

    String nextChunk = load.addRows(keys);
    sendUntilSuccess("west-3", server -> http.sendChunk(server, load, 3, nextChunk));
    load.acknowledgeRows();
    finishAndAudit();
  }

  private static List<String> readValues(RecordingClient client, List<RowKey> keys) {
    return keys.stream().map(key -> client.readValue(key, ReadOptions.STRONG)).toList();
  }

  private JsonNode sendUntilSuccess(String serverName, HttpCaller.Attempt attempt)
      throws Exception {
    ServerInfo server = deployment.getServer(serverName);
    var reply = new AtomicReference<HttpCaller.Reply>();
    deployment.waitUntil(
        "server=" + serverName + " had saved the request",
        () -> {
          reply.set(attempt.sendTo(server).requireSuccessOrRetryable());
          return reply.get().isSuccess();
        });
    return reply.get().json();
  }
}
