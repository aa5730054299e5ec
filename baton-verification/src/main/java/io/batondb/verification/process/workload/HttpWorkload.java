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
    http = deployment.addResource(new HttpCaller(deployment));
    servers = deployment.getServers();
    server = servers.get(random.nextInt(servers.size()));
  }

  final HttpCaller.Reply sendOnce(HttpCaller.Attempt attempt) throws InterruptedException {
    HttpCaller.Reply reply = attempt.sendTo(server).requireSuccessOrRetryable();
    if (!reply.isSuccess()) {
      server = servers.get(random.nextInt(servers.size()));
    }
    return reply;
  }

  final void sendUntilSuccess(HttpCaller.Attempt attempt) throws InterruptedException {
    while (!sendOnce(attempt).isSuccess()) {
      sleepBetweenRequests();
    }
  }
}
