package io.batondb.verification.process.workload;

import io.batondb.cli.PairSession;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends single puts and strong reads to any server, with the latest epoch or the one before. */
final class ProbeWorkload extends BlockingWorkload {
  private final List<ServerProbe> probes = new ArrayList<>();

  ProbeWorkload(ProcessDeployment deployment, String name, RandomGenerator random)
      throws InterruptedException {
    super(deployment, name, random);
    for (ServerInfo server : deployment.getServers()) {
      probes.add(deployment.addResource(new ServerProbe(deployment, server)));
    }
  }

  @Override
  void runRequest() throws InterruptedException {
    long epoch = Math.max(1, deployment.getSession().getView().roles().epoch() - random.nextInt(2));
    ServerProbe probe = probes.get(random.nextInt(probes.size()));
    PairSession.await(probe.readParcel(RowKey.drawKey(random)));
    if (PairSession.await(probe.put(keys.drawKey(), epoch).response())
        instanceof WriteResponse committed) {
      if (committed.receipt().epoch() != epoch) {
        throw new AssertionError("a put with epoch=%d got %s".formatted(epoch, committed));
      }
      countAcknowledgement();
    }
  }
}
