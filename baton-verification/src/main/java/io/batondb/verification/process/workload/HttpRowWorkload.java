package io.batondb.verification.process.workload;

import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.random.RandomGenerator;

/** Puts and deletes rows without {@code Baton-Producer}, and therefore never retries. */
final class HttpRowWorkload extends HttpWorkload {
  private final Writer writer;

  HttpRowWorkload(ProcessDeployment deployment, String name, RandomGenerator random)
      throws InterruptedException {
    super(deployment, name, random);
    writer = deployment.getHistory().createWriter(name, WritePath.HTTP);
  }

  @Override
  void runRequest() throws InterruptedException {
    RowKey key = keys.drawKey();
    Write write = key.beginRandomWrite(writer, random);
    if (sendOnce(server -> http.sendOnlyAttempt(server, key, write)).isSuccess()) {
      countAcknowledgement();
    }
  }
}
