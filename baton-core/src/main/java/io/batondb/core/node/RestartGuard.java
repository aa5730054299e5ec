package io.batondb.core.node;

import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.control.disk.DiskWitness;
import io.batondb.core.control.disk.VoterExclusions;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftMessage;
import java.util.List;
import java.util.Objects;

/**
 * Records the evidence with which replicas continue after a restart although a voter is missing: a
 * clean stop, and the exclusions of absent voters. See journal/restored-disk-forks.md.
 */
final class RestartGuard {
  private final ControlContext context;
  private final DiskRegistration registration;
  private final VoterExclusions exclusions;
  private final DiskWitness witness;
  private final Shard shard;
  private final ResumeGuard resumeGuard;
  private boolean stopped;

  RestartGuard(
      ControlContext context, DiskRegistration registration, DiskWitness witness, Shard shard) {
    this.context = context;
    this.registration = registration;
    this.witness = witness;
    this.shard = shard;
    exclusions = registration.getExclusions();
    resumeGuard = new ResumeGuard(context, registration, shard);
  }

  ResumeGuard getResumeGuard() {
    return resumeGuard;
  }

  void startReplicas() {
    shard.start(registration.getEvidence());
    resumeGuard.sendNotices();
  }

  /** Returns whether {@code envelope} may be processed, and revokes its sender's exclusion. */
  boolean admitMessage(PeerMessage.RaftEnvelope envelope) {
    if (stopped || !resumeGuard.admitPartition(envelope.partition())) {
      return false;
    }
    if (envelope.message() instanceof RaftMessage.LogQuery query) {
      reportIfMissing(envelope, query);
    }
    if (exclusions.isEmpty()
        || envelope.message() instanceof RaftMessage.LogMissing
        || exclusions.tryRevoke(
            new VoterExclusion.Key(
                envelope.partition(), envelope.toMemberId(), envelope.fromMemberId()))) {
      return true;
    }
    registration.updateRecord();
    return false;
  }

  private void reportIfMissing(PeerMessage.RaftEnvelope envelope, RaftMessage.LogQuery query) {
    Replica replica = shard.findReplica(envelope.partition());
    if (replica == null || !replica.getRestartCheck().isMember(envelope.toMemberId())) {
      var response =
          new PeerMessage.RaftEnvelope(
              envelope.partition(),
              envelope.toMemberId(),
              envelope.fromMemberId(),
              0,
              new RaftMessage.LogMissing(query.term(), query.nonce()),
              StandbyWait.NONE);
      context.peers().send(MemberIds.getServerId(response.toMemberId()), Lane.RAFT, response);
    }
  }

  /** Runs every 200 ms. */
  void updateExclusions() {
    resumeGuard.sendNotices();
    exclusions.removeExclusions(exclusion -> {
      Replica replica = shard.findReplica(exclusion.partition());
      return replica == null || replica.getRestartCheck().isObsolete(exclusion);
    });
    exclusions.listActive().forEach(this::probeExcludedVoter);
    exclusions.addExclusions(
        shard.getReplicas().stream()
            .flatMap(replica -> replica.getRestartCheck().listAbsentVoters().stream())
            .map(this::createExclusion)
            .toList(),
        registration::updateRecord);
  }

  /** Two followers exchange no message until an election, which must not need the role store. */
  private void probeExcludedVoter(VoterExclusion exclusion) {
    Replica replica = shard.findReplica(exclusion.partition());
    if (replica != null
        && context.peers().isAlive(MemberIds.getServerId(exclusion.excludedMemberId()))) {
      replica.getRestartCheck().probeMember(exclusion.excludedMemberId());
    }
  }

  private VoterExclusion createExclusion(VoterExclusion.Key key) {
    List<DiskObservation> observations =
        witness.getObservations(MemberIds.getServerId(key.excludedMemberId()));
    return new VoterExclusion(
        key.partition(),
        key.memberId(),
        key.excludedMemberId(),
        observations.isEmpty() ? 0 : observations.getLast().startCount(),
        observations.isEmpty() ? 0 : observations.getLast().durableSequence());
  }

  /** See {@link Replica#findUnreportedRange}. */
  List<LossReport.Range> listUnreportedRanges() {
    return shard.getReplicas().stream()
        .map(Replica::findUnreportedRange)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Admits no further message, and runs {@code onDurable} once the log has recorded that. */
  void recordCleanStop(Runnable onDurable) {
    stopped = true;
    // The flush of the messages that have been admitted is already scheduled.
    context.scheduler().execute(() -> registration.writeStopMarker(onDurable));
  }
}
