package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.DiskRun;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.List;
import java.util.Set;

/** Gives the tests of other packages the result of a server's first {@link DiskCheck}. */
public final class FirstRegistration {
  private FirstRegistration() {}

  public static DiskRegistration create(
      ServerInfo self, Topology topology, ControlEnvironment environment) {
    DiskIdentity identity =
        DiskIdentity.create(self, topology, -1, environment.scheduler().getRandom())
            .withRun(self.id(), new DiskRun(1, 1, 0));
    return new DiskRegistration(
        environment,
        identity,
        List.of(),
        List.of(),
        new RestartEvidence(
            RestartEvidence.LogCondition.COMPLETE, false, false, Set.of(), Set.of(), Set.of()),
        "servers/" + self.id(),
        0);
  }
}
