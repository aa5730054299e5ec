package io.batondb.verification.process.workload;

import io.batondb.protocol.ErrorCode;
import io.batondb.verification.process.ProcessDeployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Runs one HTTP load after another, and sometimes sends a saved chunk again. Only after a failover
 * may a server ask for an earlier chunk.
 */
final class HttpChunkWorkload extends HttpWorkload {
  private static final int CHUNK_COUNT = 4;
  private static final int ROWS_PER_CHUNK = 20;
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(100);

  private int loadCount;

  HttpChunkWorkload(ProcessDeployment deployment, String name, RandomGenerator random)
      throws InterruptedException {
    super(deployment, name, random);
  }

  @Override
  void runRequest() throws InterruptedException {
    var load = new Load(name + "-" + ++loadCount);
    for (int chunkNumber = 1; chunkNumber <= CHUNK_COUNT; chunkNumber++) {
      load.chunks.add(load.rows.addRows(ROWS_PER_CHUNK, random));
      load.commitChunk(chunkNumber);
      countAcknowledgement();
      Thread.sleep(CHUNK_INTERVAL);
    }
    load.commitChunk(1 + random.nextInt(CHUNK_COUNT));
    String path = "/loads/%s/complete?chunkCount=%d".formatted(load.rows.getId(), CHUNK_COUNT);
    load.sendAfterChunks(CHUNK_COUNT, server -> http.send(server, "POST", path, ""));
  }

  private final class Load {
    final RecordedLoad rows;
    final List<String> chunks = new ArrayList<>();
    final long openEpoch = deployment.getKnownEpoch();

    Load(String loadId) throws InterruptedException {
      rows = new RecordedLoad(deployment, loadId);
    }

    void commitChunk(int chunkNumber) throws InterruptedException {
      long minEpoch = deployment.getKnownEpoch();
      sendAfterChunks(
          chunkNumber - 1,
          server -> http.sendChunk(server, rows, chunkNumber, chunks.get(chunkNumber - 1)));
      rows.acknowledgeRows(
          (chunkNumber - 1) * ROWS_PER_CHUNK, chunkNumber * ROWS_PER_CHUNK, minEpoch, false);
    }

    /**
     * Repeats {@code attempt}, which needs the first {@code chunkCount} chunks, until it succeeds.
     */
    void sendAfterChunks(int chunkCount, HttpCaller.Attempt attempt) throws InterruptedException {
      for (var reply = sendOnce(attempt); !reply.isSuccess(); reply = sendOnce(attempt)) {
        if (reply.getError().equals(ErrorCode.SEQUENCE_GAP.name())) {
          deployment
              .getFailovers()
              .requireFailoverSince(
                  openEpoch,
                  "loadId=%s lost a saved chunk without a failover: %s"
                      .formatted(rows.getId(), reply));
          for (int lost = reply.json().get("nextChunk").asInt(); lost <= chunkCount; lost++) {
            commitChunk(lost);
          }
        }
        sleepBetweenRequests();
      }
    }
  }
}
