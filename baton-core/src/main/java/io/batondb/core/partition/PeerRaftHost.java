package io.batondb.core.partition;

import io.batondb.core.disk.MemberIds;
import io.batondb.core.log.LocalCommand;
import io.batondb.core.log.Suspension;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftHost;
import io.batondb.raft.RaftMessage;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Connects one Raft member to the server's clock and peer network. */
record PeerRaftHost(
    NodeContext context, int partition, LongSupplier memberId, Runnable onFlushRequested)
    implements RaftHost {
  private static final Duration CONGESTION_RETRY_DELAY = Duration.ofMillis(2);

  @Override
  public long getNanoTime() {
    return context.getNanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return context.getScheduler().getRandom();
  }

  @Override
  public void sendMessage(long toMemberId, RaftMessage message) {
    long durableSequence = context.environment().logStore().getDurableSequence();
    var envelope =
        new PeerMessage.RaftEnvelope(
            partition, memberId.getAsLong(), toMemberId, durableSequence, message);
    context.peers().send(MemberIds.getServerId(toMemberId), Lane.RAFT, envelope);
  }

  @Override
  public boolean isCongested(long toMemberId) {
    return context.peers().isCongested(MemberIds.getServerId(toMemberId), Lane.RAFT);
  }

  @Override
  public void scheduleRetry(Runnable retry) {
    context.getScheduler().schedule(CONGESTION_RETRY_DELAY, retry);
  }

  @Override
  public void requestFlush() {
    onFlushRequested.run();
  }

  @Override
  public byte[] createPossibleLossCommand() {
    return new LocalCommand.Suspend(
            Suspension.forPossibleLoss(context.metadata().getRoles().epoch()))
        .encode();
  }
}
