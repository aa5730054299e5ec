package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.SyncMonitor;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import io.batondb.protocol.cluster.Transition;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Supplier;

/** Decides when a server offers to lead partitions, and when it passes them to other replicas. */
public final class LeaderPolicy {
  private static final long MAX_RESIGN_MILLIS = 3000;
  private static final Duration RESIGN_POLL_INTERVAL = Duration.ofMillis(5);

  private final ControlContext context;
  private final ShardContext shardContext;
  private final Shard shard;
  private final SyncMonitor syncMonitor;
  private final Supplier<BitSet> sampleServingPartitions;
  private boolean stopping;

  public LeaderPolicy(
      ControlContext context,
      ShardContext shardContext,
      Shard shard,
      Supplier<BitSet> sampleServingPartitions) {
    this.sampleServingPartitions = sampleServingPartitions;
    this.context = context;
    this.shardContext = shardContext;
    this.shard = shard;
    syncMonitor = new SyncMonitor(shardContext.logStore());
  }

  /** Returns whether {@link #resignAll} has been called. */
  public boolean isStopping() {
    return stopping;
  }

  /** Sends the server's heartbeats, which say whether it accepts leaderships. */
  public void sendHeartbeats() {
    syncMonitor.takeSample();
    context.grantors().followRoleVersion();
    context
        .peers()
        .sendHeartbeats(
            acceptsLeadership(),
            shardContext.isDiskFull(),
            shardContext.memory().getCursors().getReplicaBudgetBytes(),
            sampleServingPartitions.get(),
            context.clock().createStamp());
  }

  /** A replica that is damaged or still being filled does not keep the others from leading. */
  private boolean acceptsLeadership() {
    return !isResigning()
        && shard.getReplicas().stream()
            .filter(replica -> replica.isVoter() && !replica.isDamaged())
            .allMatch(replica -> replica.getHealth().isCaughtUp());
  }

  /**
   * A leader without a lease answers nothing, and another replica may have one. A leader with a
   * hung disk keeps its followers, but refuses writes once its buffers are full.
   */
  private boolean isResigning() {
    return stopping || !context.lease().isValid() || syncMonitor.isHung();
  }

  /**
   * Returns partitions to their preferred leaders. During a switchover, only a leader outside the
   * placement moves: the other cluster reports its progress only to the placement, so that leader
   * would stall the drain.
   */
  public void balanceLeaders() {
    boolean resigning = isResigning();
    boolean switching = context.metadata().getRoles().hasTransition(Transition.Kind.SWITCHOVER);
    shard.getReplicas().stream()
        .filter(replica -> resigning || !switching || !replica.isPlaced())
        .forEach(replica -> replica.balanceLeadership(resigning));
  }

  /**
   * Passes on every leadership for a shutdown. Runs {@code onResigned} once none can be passed on,
   * or after a timeout.
   */
  public void resignAll(Runnable onResigned) {
    stopping = true;
    sendHeartbeats();
    transferLeaderships(context.getNanoTime(), onResigned);
  }

  private void transferLeaderships(long startNanos, Runnable onResigned) {
    boolean transferable = shard.getReplicas().stream().anyMatch(Replica::hasSuccessor);
    if (transferable && context.getElapsedMillis(startNanos) < MAX_RESIGN_MILLIS) {
      balanceLeaders();
      context
          .scheduler()
          .schedule(RESIGN_POLL_INTERVAL, () -> transferLeaderships(startNanos, onResigned));
    } else {
      onResigned.run();
    }
  }
}
