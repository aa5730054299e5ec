package io.batondb.core.control.recovery;

import static io.batondb.core.message.PartitionRecovery.UNLIMITED;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.PartitionRecovery.Stage;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.Recoveries;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Takes the recoveries of its cluster through their stages, on the controller. Each step is a
 * compare-and-set on the role record that it was decided from.
 */
final class RecoverySteps {
  private final ControlContext context;
  private final PeerPoll<PeerMessage.CopyList, Survey> surveys;
  private boolean running;

  /** The latest incarnation for which no lease of an earlier role record can be renewed. */
  private long confirmedIncarnation;

  private long confirmedAtMillis;

  RecoverySteps(ControlContext context, PeerPoll<PeerMessage.CopyList, Survey> surveys) {
    this.context = context;
    this.surveys = surveys;
  }

  void advance() {
    RoleRecord roles = context.metadata().getRoles();
    List<PartitionRecovery> pending =
        context.metadata().getRecoveries().partitions().stream()
            .filter(recovery ->
                recovery.stage() != Stage.ESTABLISHED
                    && recovery.cluster().equals(context.getCluster())
                    && recovery.generation() == context.generation())
            .toList();
    if (running || pending.isEmpty() || !context.election().isController()) {
      return;
    }
    running = true;
    surveys.collectResult(survey -> {
      running = false;
      CutLimit cutLimit = CutLimit.find(context.metadata(), context.self().id());
      if (cutLimit != null && cutLimit.roles().equals(roles)) {
        commitProgress(pending, cutLimit, survey);
      }
    });
  }

  private void commitProgress(List<PartitionRecovery> pending, CutLimit cutLimit, Survey survey) {
    RoleRecord roles = cutLimit.roles();
    boolean fenced = checkFence(roles, pending, survey);
    List<PartitionRecovery> changed =
        pending.stream()
            .filter(recovery -> recovery.stage() != Stage.FENCING || fenced || !recovery.owner())
            .flatMap(recovery -> findNextStage(recovery, cutLimit, survey).stream())
            .toList();
    if (!changed.isEmpty()) {
      running = true;
      commitRecoveries(
          roles,
          cutLimit.recoveries().withPartitions(roles, changed),
          List.of(),
          _ -> running = false);
    }
  }

  /**
   * Makes one attempt to commit {@code recoveries}, the role record after {@code roles} and {@code
   * otherOperations}.
   */
  void commitRecoveries(
      RoleRecord roles,
      Recoveries recoveries,
      List<RoleStore.Operation> otherOperations,
      Consumer<RoleStore.Outcome> onOutcome) {
    RoleRecord next = roles.withVersions(recoveries.roleVersion(), recoveries.version());
    var operations = new ArrayList<>(otherOperations);
    operations.add(Documents.put(Documents.RECOVERIES, recoveries.version() - 1, recoveries));
    operations.add(Documents.put(Documents.ROLES, roles.version(), next));
    context.commitAndPublish(operations, List.of(recoveries, next), onOutcome);
  }

  /**
   * Returns whether no old group can acknowledge a write or answer a strong read: each server has
   * stopped its old replicas or has no lease. Even a server that responds may have a predecessor
   * under its name that is cut off.
   */
  private boolean checkFence(RoleRecord roles, List<PartitionRecovery> pending, Survey survey) {
    long incarnation =
        pending.stream().mapToLong(PartitionRecovery::incarnation).max().orElseThrow();
    if (confirmedIncarnation != incarnation
        && (survey.canEndLeases(roles, context.getCluster())
            || pending.stream()
                .filter(recovery -> recovery.owner() && recovery.stage() == Stage.FENCING)
                .allMatch(PartitionRecovery::poweredOff))) {
      confirmedIncarnation = incarnation;
      confirmedAtMillis = context.waitClock().getMillis();
    }
    return confirmedIncarnation == incarnation
        && context.waitClock().getMillis() - confirmedAtMillis > LeaseGrant.EXPIRY_WAIT_MILLIS;
  }

  private Optional<PartitionRecovery> findNextStage(
      PartitionRecovery recovery, CutLimit cutLimit, Survey survey) {
    if (recovery.stage() == Stage.FENCING) {
      return survey
          .findSeed(recovery)
          .filter(seed -> seed.logEnd() != null)
          .map(seed ->
              recovery.withProgress(Stage.SEEDING, limitSeed(recovery, seed, cutLimit, survey)));
    }
    return survey
        .findLeader(recovery.cluster(), recovery.partition())
        .filter(leader -> leader.incarnation() == recovery.incarnation())
        .map(_ -> recovery.withProgress(Stage.ESTABLISHED, recovery.seed()));
  }

  /**
   * The seed has stopped, so {@code copy} is final. A later leader of the old group may have
   * replaced its entries beyond the commit index. They may also be acknowledged, so they stay, and
   * the cut is before them. If the row store has none of their rows, they are discarded where the
   * other cluster has committed their positions, and by a former Active, which reports no cut.
   */
  private static PartitionRecovery.Seed limitSeed(
      PartitionRecovery recovery, ReplicaCopy copy, CutLimit cutLimit, Survey survey) {
    long remotePosition =
        cutLimit
            .findRemoteSource(survey, recovery.cluster(), copy.partition())
            .map(ReplicaCopy::position)
            .orElse(recovery.seed().remotePosition());
    boolean discardsTail =
        recovery.owner()
            ? remotePosition >= copy.getKnownEnd().position()
            : copy.role().cluster().equals(recovery.cluster());
    long lastIndex = discardsTail && copy.truncatable() ? copy.verifiedIndex() : UNLIMITED;
    long safePosition = cutLimit.getSafePosition(recovery.cluster(), copy);
    long verifiedPosition = recovery.seed().verifiedPosition();
    if (safePosition < copy.position()
        || Math.min(lastIndex, copy.lastPoint().index()) > copy.verifiedIndex()) {
      verifiedPosition = Math.min(verifiedPosition, Math.max(safePosition, remotePosition));
    }
    return new PartitionRecovery.Seed(
        copy.getServerId(), copy.memberId(), lastIndex, verifiedPosition, remotePosition);
  }
}
