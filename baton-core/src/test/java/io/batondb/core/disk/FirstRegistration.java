package io.batondb.core.disk;

import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.List;

/** Gives the tests of other packages the result of a server's first {@link DiskCheck}. */
public final class FirstRegistration {
  private FirstRegistration() {}

  public static DiskRegistration create(
      ServerInfo self, Topology topology, NodeEnvironment environment) {
    DiskIdentity identity =
        DiskIdentity.create(self, topology, null, environment.scheduler().getRandom())
            .withRun(self.id(), new DiskRun(1, 1, 0));
    return new DiskRegistration(environment, identity, List.of(), "servers/" + self.id(), 0);
  }
}
