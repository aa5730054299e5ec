package io.batondb.verification.process.workload;

import io.batondb.client.ReadOptions;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.random.RandomGenerator;

/**
 * An application that puts and deletes rows, and reads them back. It tolerates no error, because
 * the client's timeout is longer than any fault.
 */
final class JavaClientWorkload extends BlockingWorkload {
  private static final double STRONG_READ_PROBABILITY = 0.8;

  private final RecordingClient client;

  JavaClientWorkload(
      ProcessDeployment deployment, String name, RandomGenerator random, RecordingClient client) {
    super(deployment, name, random);
    this.client = client;
  }

  @Override
  void runRequest() {
    RowKey key = keys.drawKey();
    client.sendWrite(key, key.beginRandomWrite(client.getWriter(), random));
    countAcknowledgement();
    // The history describes the pair, so a client of the third cluster only writes.
    if (client.getWriter().getPath() != WritePath.INBOUND && random.nextBoolean()) {
      client.readValue(
          random.nextBoolean() ? key : RowKey.drawKey(random),
          random.nextDouble() < STRONG_READ_PROBABILITY ? ReadOptions.STRONG : ReadOptions.STALE);
    }
  }
}
