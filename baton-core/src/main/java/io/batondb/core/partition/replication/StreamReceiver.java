package io.batondb.core.partition.replication;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Lane;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the other cluster's committed records to a leader's log if they continue its stream, and
 * reports how far it has come. It never overwrites: a record that does not fit stops replication.
 */
public final class StreamReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReceiver.class);

  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RemoteLeader remote;
  private final StreamWitness witness;
  private final BooleanSupplier needsSnapshot;
  private int sourceServerId;
  private long reportedPosition;
  private long rejectedSession;
  private @Nullable String error;
  private long errorEpoch;

  public StreamReceiver(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      RemoteLeader remote,
      StreamWitness witness,
      BooleanSupplier needsSnapshot) {
    this.remote = remote;
    this.witness = witness;
    this.needsSnapshot = needsSnapshot;
    this.context = context;
    this.log = log;
    this.tail = tail;
  }

  public void receivePush(int fromServerId, PeerMessage.StreamPush push) {
    if (!tail.canAppend() || witness.isForked() || isActivationDue()) {
      return;
    }
    sourceServerId = fromServerId;
    if (push.previousPosition() > tail.getPosition()) {
      rejectedSession = push.session();
      sendProgress(fromServerId);
      return;
    }
    List<StreamRecord> records = StreamRecord.parseAll(push.records());
    // A skipped record confirms nothing: the sender checks the checksum of each progress report.
    records.removeIf(record -> record.getEndPosition() <= tail.getPosition());
    if (tail.findSuspension() != null) {
      // An old Active sends its lost tail to a stream that has fallen behind the cut.
      records.removeIf(record ->
          context
              .getView()
              .hasGivenUp(
                  context.getCluster(),
                  log.getPartition(),
                  record.getEpoch(),
                  record.getEndPosition()));
    }
    if (!tail.hasDiskSpace()) {
      // The other records advance the time and the horizons, which frees space.
      records = records.stream().takeWhile(record -> !record.mayHaveRows()).toList();
    }
    if (records.isEmpty() || context.memory().isLogFull()) {
      return;
    }
    if (records.getFirst().getEpoch() == tail.getRole().epoch()) {
      tail.recordRollback();
    }
    if (tail.appendReceived(records)) {
      error = null;
    } else if (findError() == null && !isAfterFailover(records.getFirst())) {
      errorEpoch = tail.getRole().epoch();
      error =
          "the other cluster's record after position=%d does not continue this stream at position=%d"
              .formatted(records.getFirst().getPreviousPosition(), tail.getPosition());
      LOGGER.error("replication of partition={} has stopped: {}", log.getPartition(), error);
    }
  }

  /**
   * A failover's activation waits until all received records are applied, so further ones would
   * delay it.
   */
  private boolean isActivationDue() {
    RoleRecord roles = context.getView().getRoles();
    return roles.hasTransition(Transition.Kind.FAILOVER)
        && context.getRole() == Role.ACTIVE
        && tail.getRole().epoch() < roles.epoch()
        && tail.findStopReason() == null
        && tail.findSuspension() == null;
  }

  /** Confirms newly applied records to their sender. */
  public void onApplied() {
    if (reportedPosition < tail.getReceivedPosition()) {
      reportedPosition = log.getHead().position();
      sendProgress(sourceServerId);
    }
  }

  /** Tells every replica in the other cluster, since any of them may be its next leader. */
  public void announceProgress() {
    String otherCluster = context.getView().getRoles().getPeer(context.getCluster());
    if (otherCluster != null) {
      List<Integer> placement =
          context.getView().getTopology().getReplicas(otherCluster, log.getPartition());
      placement.forEach(this::sendProgress);
      // A leader with a lost tail stays, also outside the placement, until it has exported it.
      if (!remote.isUnresponsive() && !placement.contains(remote.getServerId())) {
        sendProgress(remote.getServerId());
      }
    }
  }

  private void sendProgress(int serverId) {
    StreamHead head = log.getHead();
    context
        .peers()
        .send(
            serverId,
            Lane.CONTROL,
            new PeerMessage.StreamProgress(
                log.getPartition(),
                tail.getTerm(),
                tail.getPosition(),
                head.getPoint(),
                remote.getWitnessedPoint(),
                head.byteCount(),
                head.timeMillis(),
                rejectedSession,
                tail.getRole().epoch(),
                needsSnapshot.getAsBoolean(),
                witness.isFetching(),
                witness.isForked(),
                context.peers().getEcho(serverId),
                remote.getOwnFuturePoint()));
  }

  /** Returns why replication has stopped, or null. A promotion ends the error of a fork. */
  public @Nullable String findError() {
    return errorEpoch == tail.getRole().epoch() ? error : null;
  }

  /**
   * Returns whether a mismatch of {@code record} is the expected result of a cut, on either side of
   * it. An old Active can get the new epoch's records before the role record of the failover.
   */
  private boolean isAfterFailover(StreamRecord record) {
    RoleRecord roles = context.getView().getRoles();
    return record.getEpoch() != tail.getRole().epoch()
        && (roles.abandonment() != null || record.getEpoch() > roles.epoch());
  }
}
