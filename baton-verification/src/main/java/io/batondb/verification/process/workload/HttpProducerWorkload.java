package io.batondb.verification.process.workload;

import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.random.RandomGenerator;

/**
 * Puts and deletes rows with {@code Baton-Producer}. It retries on either cluster, and sometimes
 * repeats an acknowledged request, as if the response had been lost.
 */
final class HttpProducerWorkload extends HttpWorkload {
  private static final double RESEND_PROBABILITY = 0.2;

  private final Writer writer;
  private long sequence;

  HttpProducerWorkload(ProcessDeployment deployment, String name, RandomGenerator random)
      throws InterruptedException {
    super(deployment, name, random);
    writer = deployment.getHistory().createWriter(name, WritePath.HTTP);
  }

  @Override
  void runRequest() throws InterruptedException {
    RowKey key = keys.drawKey();
    Write write = key.beginRandomWrite(writer, random);
    String[] headers = {"Baton-Producer", name, "Baton-Sequence", Long.toString(++sequence)};
    do {
      sendUntilSuccess(server -> http.sendWrite(server, key, write, headers));
    } while (random.nextDouble() < RESEND_PROBABILITY);
    countAcknowledgement();
  }
}
