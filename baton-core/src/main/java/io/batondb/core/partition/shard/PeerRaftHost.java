package io.batondb.core.partition.shard;

import io.batondb.core.message.DiskSpace;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.EntryDecoder;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.LogEntry;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftHost;
import io.batondb.raft.RaftMessage;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Connects one Raft member to the server's clock and peer network. */
public record PeerRaftHost(
    ShardContext context,
    int partition,
    LongSupplier memberId,
    Supplier<StandbyWait> standbyWait,
    BooleanSupplier isSnapshotCheaper,
    Runnable onFlushRequested)
    implements RaftHost {
  private static final Duration CONGESTION_RETRY_DELAY = Duration.ofMillis(2);

  @Override
  public long getNanoTime() {
    return context.getNanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return context.scheduler().getRandom();
  }

  @Override
  public long getServerId(long otherMemberId) {
    return MemberIds.getServerId(otherMemberId);
  }

  @Override
  public void sendMessage(long toMemberId, RaftMessage message) {
    long durableSequence = context.logStore().getDurableSequence();
    boolean carriesWait =
        (message instanceof RaftMessage.VoteResponse vote && vote.granted() && !vote.preVote())
            || (message instanceof RaftMessage.LogReport report && report.nonce() != 0);
    var envelope =
        new PeerMessage.RaftEnvelope(
            partition,
            memberId.getAsLong(),
            toMemberId,
            durableSequence,
            message,
            carriesWait ? standbyWait.get() : StandbyWait.NONE);
    context.peers().send(MemberIds.getServerId(toMemberId), Lane.RAFT, envelope);
  }

  @Override
  public boolean isCongested(long toMemberId) {
    return context.peers().isCongested(MemberIds.getServerId(toMemberId), Lane.RAFT);
  }

  @Override
  public int countStorableEntries(long toMemberId, Membership membership, List<LogEntry> entries) {
    int serverId = MemberIds.getServerId(toMemberId);
    boolean newReplica = !MemberIds.hasVoterOn(membership, serverId);
    DiskSpace space = context.peers().getDiskSpace(serverId);
    return space.canStoreCopy(newReplica, 0)
            || (!newReplica && space.canStoreCopyForQuorum() && !hasQuorumWithSpace(membership))
        ? entries.size()
        : (int) entries.stream().takeWhile(entry -> !EntryDecoder.mayHaveRows(entry)).count();
  }

  /** Returns whether the leader and the live voters that may still catch up are a majority. */
  private boolean hasQuorumWithSpace(Membership membership) {
    long voterCount =
        membership.voters().stream()
            .map(MemberIds::getServerId)
            .filter(serverId ->
                serverId == context.self().id()
                    || (context.peers().isAlive(serverId)
                        && context.peers().getDiskSpace(serverId).canStoreCopy(false, 0)))
            .count();
    return voterCount > membership.voters().size() / 2;
  }

  @Override
  public boolean isBatching() {
    return context.scheduler().isBatching();
  }

  @Override
  public boolean prefersSnapshot() {
    return isSnapshotCheaper.getAsBoolean();
  }

  @Override
  public void scheduleRetry(Runnable retry) {
    context.scheduler().schedule(CONGESTION_RETRY_DELAY, retry);
  }

  @Override
  public void requestFlush() {
    onFlushRequested.run();
  }

  @Override
  public byte[] createPossibleLossCommand() {
    return new LocalCommand.Suspend(
            Suspension.forPossibleLoss(context.getView().getRoles().epoch()))
        .encode();
  }
}
