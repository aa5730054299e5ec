package io.batondb.core;

import io.batondb.core.admin.AdminService;
import io.batondb.core.control.DrainTracker;
import io.batondb.core.control.StatusCollector;
import io.batondb.core.control.SwitchoverController;
import io.batondb.core.control.SwitchoverRequests;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.partition.Replica;
import io.batondb.core.partition.ReplicaSet;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.peer.PeerNetwork;
import io.batondb.core.peer.Responder;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.message.PartitionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;

/**
 * A server that knows its pair. It owns the parts of the state machine, their timers, and the
 * dispatch of messages.
 */
final class RunningNode implements ReplicaSet.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final int MAINTENANCE_TICKS = 4;
  private static final int HEARTBEAT_RECORD_TICKS = 20;
  private static final long MAX_STOP_MILLIS = 3000;
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(5);

  /** Lets the last answers and the announcements of the new leaders reach the clients. */
  private static final Duration STOP_DELAY = Duration.ofMillis(150);

  private final NodeContext context;
  private final Subscriptions subscriptions;
  private final ReplicaSet replicas;
  private final StatusCollector statusCollector;
  private final DrainTracker drainTracker = new DrainTracker();
  private final SwitchoverController controller;
  private final AdminService adminService;
  private long tickCount;
  private boolean stopping;

  RunningNode(
      ServerInfo self,
      NodeSettings settings,
      NodeEnvironment environment,
      MetadataCache metadata,
      Subscriptions subscriptions) {
    this.subscriptions = subscriptions;
    context =
        new NodeContext(
            self,
            settings,
            environment,
            metadata,
            new PeerNetwork(self, environment, metadata, this::reportUnreachable));
    replicas = new ReplicaSet(context, this);
    statusCollector = new StatusCollector(context, this::createReport);
    controller = new SwitchoverController(context, statusCollector, drainTracker);
    adminService =
        new AdminService(context, statusCollector, new SwitchoverRequests(context, controller));
  }

  void start() {
    replicas.start();
    tick();
  }

  private void tick() {
    context.getScheduler().schedule(TICK_INTERVAL, this::tick);
    replicas.tick();
    controller.advance();
    if (tickCount % MAINTENANCE_TICKS == 0) {
      context.peers().sendHeartbeats(isReady());
      replicas.runMaintenance();
    }
    if (tickCount % HEARTBEAT_RECORD_TICKS == 0) {
      replicas.getReplicas().forEach(Replica::appendHeartbeat);
      if (context.metadata().getRoles().switchover() == null) {
        replicas.getReplicas().forEach(replica -> replica.balanceLeadership(stopping));
      }
    }
    tickCount++;
  }

  /** The replicas come first: a switchover waits for their role records. */
  void onViewChanged(PairView view) {
    replicas.getReplicas().forEach(Replica::onViewChanged);
    controller.advance();
    subscriptions.publishView(view);
  }

  void answerSubscriptions() {
    subscriptions.answerSubscriptions(context.metadata().getView(), replicas.getLeaderships());
  }

  /**
   * @throws BatonException if the request is malformed, and has not been answered
   */
  void handleRequest(Message request, Responder responder) {
    switch (request) {
      case PartitionRequest partitionRequest -> replicas.handleRequest(partitionRequest, responder);
      case AdminRequest adminRequest -> adminService.handleRequest(adminRequest, responder);
      default ->
          throw BatonException.invalid("%s is not a request", request.getClass().getSimpleName());
    }
  }

  boolean isKnownPeer(PeerMessage.Hello hello) {
    return context.peers().isKnown(hello);
  }

  void handlePeerMessage(int serverId, Message message) {
    switch (message) {
      case PeerMessage.RaftEnvelope envelope ->
          withReplica(
              envelope.partition(), replica -> replica.receiveRaft(serverId, envelope.message()));
      case PeerMessage.StreamPush push ->
          withReplica(push.partition(), replica -> replica.receivePush(serverId, push));
      case PeerMessage.StreamProgress progress ->
          withReplica(progress.partition(), replica -> replica.receiveProgress(serverId, progress));
      case PeerMessage.Heartbeat heartbeat -> context.peers().onHeartbeat(serverId, heartbeat);
      case PeerMessage.DrainNotice notice -> recordDrain(notice);
      case PeerMessage.ReportRequest request -> statusCollector.answerRequest(serverId, request);
      case PeerMessage.Report report -> statusCollector.receiveReport(serverId, report);
      default -> context.metadata().offer(message);
    }
  }

  private void withReplica(int partition, Consumer<Replica> action) {
    Replica replica = replicas.findReplica(partition);
    if (replica != null) {
      action.accept(replica);
    }
  }

  private void reportUnreachable(int serverId) {
    replicas.getReplicas().forEach(replica -> replica.reportUnreachable(serverId));
  }

  @Override
  public void onElected(LeaderUpdate update) {
    subscriptions.publish(update);
  }

  @Override
  public void onDrained(PeerMessage.DrainNotice notice) {
    context.peers().sendToCluster(notice);
    recordDrain(notice);
  }

  private void recordDrain(PeerMessage.DrainNotice notice) {
    drainTracker.recordDrain(notice);
    controller.advance();
  }

  private PeerMessage.Report createReport(long requestId) {
    var partitions = new ArrayList<PairStatus.PartitionStatus>();
    var links = new ArrayList<PairStatus.LinkStatus>();
    replicas.getReplicas().forEach(replica -> replica.collectStatus(partitions, links));
    ServerInfo self = context.self();
    var server =
        new PairStatus.ServerStatus(
            self.name(),
            self.address(),
            self.httpUrl(),
            true,
            context.peers().isController(),
            context.environment().roleStore().isConnected(),
            context.metadata().getRoles().epoch(),
            partitions.size(),
            context.environment().cpuMicros().getAsLong());
    return new PeerMessage.Report(requestId, server, partitions, links);
  }

  boolean isActive() {
    return !stopping && context.getRole() == Role.ACTIVE;
  }

  boolean isReady() {
    return !stopping && replicas.getReplicas().stream().allMatch(Replica::isCaughtUp);
  }

  void stopGracefully(Runnable onStopped) {
    stopping = true;
    context.peers().sendHeartbeats(false);
    transferLeaderships(context.getNanoTime(), onStopped);
  }

  private void transferLeaderships(long startNanos, Runnable onStopped) {
    boolean transferable = replicas.getReplicas().stream().anyMatch(Replica::hasSuccessor);
    if (transferable && context.getElapsedMillis(startNanos) < MAX_STOP_MILLIS) {
      replicas.getReplicas().forEach(replica -> replica.balanceLeadership(true));
      context
          .getScheduler()
          .schedule(STOP_POLL_INTERVAL, () -> transferLeaderships(startNanos, onStopped));
    } else {
      context.getScheduler().schedule(STOP_DELAY, onStopped);
    }
  }
}
