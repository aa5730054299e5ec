package io.batondb.verification.process.workload;

import io.batondb.verification.process.ProcessDeployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs one HTTP load after another, and sometimes sends a saved chunk again. */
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
    var load = new RecordedLoad(deployment, name + "-" + ++loadCount);
    var chunks = new ArrayList<String>();
    while (chunks.size() < CHUNK_COUNT) {
      chunks.add(load.addRows(ROWS_PER_CHUNK, random));
      sendChunk(load, chunks, chunks.size());
      load.acknowledgeRows();
      countAcknowledgement();
      Thread.sleep(CHUNK_INTERVAL);
    }
    sendChunk(load, chunks, 1 + random.nextInt(CHUNK_COUNT));
    String path = "/loads/%s/complete?chunkCount=%d".formatted(load.getId(), CHUNK_COUNT);
    sendUntilSuccess(server -> http.send(server, "POST", path, ""));
  }

  private void sendChunk(RecordedLoad load, List<String> chunks, int chunkNumber)
      throws InterruptedException {
    sendUntilSuccess(
        server -> http.sendChunk(server, load, chunkNumber, chunks.get(chunkNumber - 1)));
  }
}
