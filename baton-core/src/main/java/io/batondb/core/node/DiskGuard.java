package io.batondb.core.node;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.partition.shard.Shard;
import io.batondb.protocol.cluster.Problem;
import java.util.List;

/**
 * Follows the trust in a running server's disk. A witness that was unreachable at start-up can
 * still withdraw it, and it returns once every group has admitted the disk's new member.
 */
final class DiskGuard implements ProblemSource {
  private final ControlContext context;
  private final DiskRegistration registration;
  private final Shard shard;
  private long behindDiskId;
  private long admittedDiskId;

  DiskGuard(ControlContext context, DiskRegistration registration, Shard shard) {
    this.context = context;
    this.registration = registration;
    this.shard = shard;
  }

  /** Handles the refusal of this run by a witness that has made {@code observation}. */
  void handleObjection(DiskObservation observation) {
    String reason = registration.recordObjection(observation);
    if (reason != null) {
      shard.renewDisk(reason);
      context.peers().reconnectAs(registration.getIdentity());
    }
  }

  /**
   * Runs on every tick. A replica also counts as behind during a leadership transfer, which must
   * not bring back the problem of a disk that has been admitted.
   */
  void checkAdmission() {
    DiskIdentity identity = registration.getIdentity();
    if (identity.distrustReason() == null) {
      return;
    }
    if (!shard.isCaughtUp()) {
      behindDiskId = identity.diskId();
    } else {
      admittedDiskId = behindDiskId;
    }
  }

  /** Runs every second. */
  void advance() {
    DiskIdentity identity = registration.getIdentity();
    if (identity.distrustReason() != null && shard.isCaughtUp()) {
      registration.updateIdentity(identity.withoutDistrustReason(), () -> {});
    }
    registration.updateStaleMark(context.lease().isValid());
    registration.updateRecord();
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    DiskIdentity identity = registration.getIdentity();
    String reason = identity.distrustReason();
    if (reason != null && identity.diskId() != admittedDiskId && !shard.isCaughtUp()) {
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
