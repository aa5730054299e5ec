package io.batondb.core;

import io.batondb.core.disk.DiskIdentity;
import io.batondb.core.disk.DiskObservation;
import io.batondb.core.disk.DiskRegistration;
import io.batondb.core.partition.ReplicaSet;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.problem.ProblemSource;
import io.batondb.protocol.cluster.Problem;
import java.util.List;

/**
 * Follows the trust in a running server's disk. A witness that was unreachable at start-up can
 * still withdraw it, and it returns once every group has admitted the disk's new member.
 */
final class DiskGuard implements ProblemSource {
  private final NodeContext context;
  private final DiskRegistration registration;
  private final ReplicaSet replicas;

  DiskGuard(NodeContext context, DiskRegistration registration, ReplicaSet replicas) {
    this.context = context;
    this.registration = registration;
    this.replicas = replicas;
  }

  /** Handles the refusal of this run by a witness that has made {@code observation}. */
  void handleObjection(DiskObservation observation) {
    String reason = registration.recordObjection(observation);
    if (reason != null) {
      replicas.renewDisk(reason);
      context.peers().reconnectAs(registration.getIdentity());
    }
  }

  /** Runs every second. */
  void advance() {
    DiskIdentity identity = registration.getIdentity();
    if (identity.distrustReason() != null && replicas.isCaughtUp()) {
      registration.updateIdentity(identity.withoutDistrustReason(), () -> {});
    }
    registration.updateRecord();
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    String reason = registration.getIdentity().distrustReason();
    if (reason != null && !replicas.isCaughtUp()) {
      problems.add(
          new Problem(
              Problem.Kind.UNTRUSTED_DISK,
              context.getCluster(),
              context.self().name(),
              null,
              reason
                  + "; its replicas neither vote nor answer until a quorum of each partition has admitted them; start the cluster's other servers, and if this one has the wrong disk, restart it on its own"));
    }
  }
}
