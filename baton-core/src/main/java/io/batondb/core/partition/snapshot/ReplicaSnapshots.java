package io.batondb.core.partition.snapshot;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftNode;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The snapshots that one replica sends, receives and stages. */
public final class ReplicaSnapshots {
  private static final long INTERRUPTED_SENDER_TIMEOUT_MILLIS = 2000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final Consumer<Runnable> requestCheckpoint;
  private final Supplier<@Nullable StandbyLeader> findLeader;
  private final SnapshotSlots slots;
  private final CopyStaging staging;
  private final SnapshotSender sender;
  private final SnapshotFetcher fetcher;

  /** The checkpoints that this replica's log waits for before it skips ahead. */
  private int pendingCheckpointCount;

  /** When the first offer arrived that could not continue the runs from before a restart. */
  private @Nullable Long ignoredOfferAtNanos;

  private boolean closed;

  /**
   * @param findLeader returns null unless this replica leads
   * @param requestCheckpoint must checkpoint the state, and then run its argument
   */
  public ReplicaSnapshots(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      RemoteLeader remoteLeader,
      SnapshotSlots slots,
      DamagedMembers damagedMembers,
      Supplier<@Nullable StandbyLeader> findLeader,
      Consumer<Runnable> requestCheckpoint) {
    this.findLeader = findLeader;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.slots = slots;
    this.requestCheckpoint = requestCheckpoint;
    staging = new CopyStaging(context, raft, log, requestCheckpoint, this::advanceStaging);
    fetcher = new SnapshotFetcher(context, log.getPartition(), slots, this::canTakePages);
    sender =
        new SnapshotSender(
            context,
            raft,
            log,
            remoteLeader,
            slots,
            damagedMembers,
            staging,
            fetcher::findArrivingCopy);
    // A crash may have left the runs of a snapshot that was not installed.
    log.getKeyspaces().cancelRestore();
  }

  /** A snapshot that began during a merge could not be incremental. */
  private boolean canTakePages() {
    return pendingCheckpointCount == 0
        && (!log.isMerging() || log.isDamaged())
        && !context.rowStore().isBacklogged();
  }

  /** Handles an offer that names this replica's member. */
  public void receiveMemberOffer(int serverId, PeerMessage.SnapshotOffer offer) {
    if (offer.copyId() == 0 && awaitsInterruptedSender(serverId, /* remote= */ false)) {
      context
          .peers()
          .send(
              fetcher.getInterruptedSenderId(),
              Lane.CONTROL,
              new PeerMessage.SnapshotDelegation(
                  log.getPartition(), raft.getSelfId(), log.getAppliedIndex()));
    } else if (offer.copyId() == 0) {
      fetcher.receiveOffer(
          serverId, offer, () -> new FollowerSink(context, raft, log, this::awaitCheckpoint));
    } else if (offer.copyId() == log.getKeyspaces().getStagingId()) {
      fetcher.receiveOffer(
          serverId,
          offer,
          () ->
              staging.findHeader() != null
                  ? null
                  : StandbySink.forRelay(context, raft, log, staging, offer.copyId()));
    }
  }

  /** Handles an offer of the other cluster. */
  public void receiveRemoteOffer(int serverId, PeerMessage.SnapshotOffer offer) {
    StandbyLeader leader = findLeader.get();
    if (leader != null
        ? !awaitsInterruptedSender(serverId, /* remote= */ true)
        : fetcher.hasTransfer(offer.snapshotId())) {
      fetcher.receiveOffer(
          serverId,
          offer,
          () ->
              leader == null || staging.isInProgress(fetcher.hasRuns())
                  ? null
                  : StandbySink.forRemoteSender(context, raft, log, staging, leader));
    }
  }

  /** The runs of two replicas differ, so those from before a restart need their own sender. */
  private boolean awaitsInterruptedSender(int offeringServerId, boolean remote) {
    int senderId = fetcher.getInterruptedSenderId();
    ServerInfo sender = context.getView().getTopology().findServer(senderId);
    if (sender == null
        || senderId == offeringServerId
        || sender.cluster().equals(context.getCluster()) == remote) {
      return false;
    }
    ignoredOfferAtNanos = Objects.requireNonNullElse(ignoredOfferAtNanos, context.getNanoTime());
    return context.getElapsedMillis(ignoredOfferAtNanos) < INTERRUPTED_SENDER_TIMEOUT_MILLIS;
  }

  private void awaitCheckpoint(Runnable onDurable) {
    pendingCheckpointCount++;
    requestCheckpoint.accept(() -> {
      pendingCheckpointCount--;
      onDurable.run();
    });
  }

  public void receiveMessage(int serverId, PeerMessage.ForSnapshot message) {
    switch (message) {
      case PeerMessage.SnapshotRequest request -> sender.handleRequest(serverId, request);
      case PeerMessage.SnapshotRefusal refusal -> sender.handleRefusal(serverId, refusal);
      case PeerMessage.SnapshotDelegation delegation -> sender.recordDelegation(delegation);
      case PeerMessage.SnapshotProbe probe -> fetcher.receiveProbe(probe);
      case PeerMessage.SnapshotPage page -> fetcher.receivePage(page);
      case PeerMessage.StagingReport report -> staging.recordReport(report);
    }
  }

  /** Runs on every tick. */
  public void advance() {
    slots.adjustThrottleIfDue(context);
    fetcher.advance();
    advanceStaging();
  }

  private void advanceStaging() {
    if (!closed && !raft.hasLeftGroup()) {
      sender.offerRelays();
      staging.advance(
          fetcher.findProgressingSink() instanceof StandbySink sink ? sink : null,
          fetcher.isAvailable(),
          findLeader.get());
    }
  }

  /** See {@link SnapshotSender#offerSnapshots}. */
  public void offerSnapshots(int remoteServerId) {
    sender.offerSnapshots(remoteServerId);
  }

  /**
   * Returns whether a new replica should get this one's runs instead of its whole log, whose replay
   * would delay the writes. The log can still replace damaged rows.
   */
  public boolean isCheaperThanLog() {
    return log.getHead().position() >= context.settings().getMaxReplayedRowCount()
        && sender.canSendOwnRows();
  }

  /** Returns whether a received snapshot is still being made durable. */
  public boolean isInstalling() {
    return pendingCheckpointCount > 0 || fetcher.isInstalling();
  }

  /** Returns whether the last snapshot did not fit on the disk. */
  public boolean lacksDiskSpace() {
    return fetcher.lacksDiskSpace();
  }

  public void close() {
    closed = true;
    sender.close();
    fetcher.close();
  }
}
