package io.batondb.verification.process.workload;

import io.batondb.cli.local.Site;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.process.RecordedTable;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * An application with many puts and deletes in flight, at up to a given rate. It reads some keys
 * meanwhile, and tolerates no error.
 */
final class PipelinedClientWorkload extends BlockingWorkload {
  private static final int BURSTS_PER_SECOND = 10;
  private static final int MAX_PENDING_BURSTS = 10;
  private static final Duration BURST_INTERVAL = Duration.ofSeconds(1).dividedBy(BURSTS_PER_SECOND);
  private static final int READS_PER_BURST = 16;

  private final RecordingClient client;
  private final int burstSize;
  private final Deque<CompletableFuture<?>> pendingBursts = new ArrayDeque<>();
  private RowKey previousKey;
  private long dueNanos = System.nanoTime();

  PipelinedClientWorkload(
      ProcessDeployment deployment,
      RecordedTable table,
      String name,
      RandomGenerator random,
      Site site,
      int rowsPerSecond) {
    super(deployment, name, random);
    client = RecordingClient.create(deployment, table, site, name);
    burstSize = Math.ceilDiv(rowsPerSecond, BURSTS_PER_SECOND);
    previousKey = keys.drawKey();
  }

  @Override
  void runRequest() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
    dueNanos = Math.max(dueNanos + BURST_INTERVAL.toNanos(), System.nanoTime());
    var answers = new ArrayList<CompletableFuture<?>>();
    // The history describes the pair, so a client of the third cluster only writes.
    if (client.getWriter().getPath() != WritePath.INBOUND) {
      answers.add(client.readStrongAsync(previousKey));
      for (int count = 1; count < READS_PER_BURST; count++) {
        answers.add(client.readStrongAsync(RowKey.drawKey(random)));
      }
    }
    for (int count = 0; count < burstSize; count++) {
      previousKey = keys.drawKey();
      answers.add(
          client.sendWriteAsync(
              previousKey, previousKey.beginRandomWrite(client.getWriter(), random)));
    }
    pendingBursts.add(CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)));
    while (!pendingBursts.isEmpty()
        && (pendingBursts.size() > MAX_PENDING_BURSTS || pendingBursts.getFirst().isDone())) {
      pendingBursts.removeFirst().join();
      countAcknowledgement();
    }
  }

  @Override
  void finishRequests() {
    pendingBursts.forEach(CompletableFuture::join);
    client.close();
  }
}
