package io.batondb.verification.process.workload;

import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.verification.process.ProcessDeployment;
import java.util.List;
import java.util.random.RandomGenerator;

/** An HTTP caller that stays with one server until it gets an error, and then tries any other. */
abstract class HttpWorkload extends BlockingWorkload {
  final HttpCaller http;
  private final List<ServerInfo> servers;
  private ServerInfo server;

  HttpWorkload(ProcessDeployment deployment, String name, RandomGenerator random)
      throws InterruptedException {
    super(deployment, name, random);
    http = deployment.addResource(new HttpCaller());
    servers = deployment.getServers();
    server = servers.get(random.nextInt(servers.size()));
  }

  /** Returns whether {@code attempt} has succeeded. */
  final boolean sendOnce(HttpCaller.Attempt attempt) throws InterruptedException {
    boolean success = attempt.sendTo(server).requireSuccessOrRetryable().isSuccess();
    if (!success) {
      server = servers.get(random.nextInt(servers.size()));
    }
    return success;
  }

  final void sendUntilSuccess(HttpCaller.Attempt attempt) throws InterruptedException {
    while (!sendOnce(attempt)) {
      sleepBetweenRequests();
    }
  }
}
