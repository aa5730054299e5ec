package io.batondb.core.node;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.admin.AdminService;
import io.batondb.core.control.admin.ChangeBarrier;
import io.batondb.core.control.clock.AgreedClock;
import io.batondb.core.control.detector.FailureDetector;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.control.disk.DiskWitness;
import io.batondb.core.control.metadata.DocumentPruner;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.control.placement.Balancer;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.control.recovery.RecoveryService;
import io.batondb.core.control.status.HealthLog;
import io.batondb.core.control.status.PerformanceCollector;
import io.batondb.core.control.status.ProblemLog;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.core.control.status.WriteHealth;
import io.batondb.core.control.transition.AutomaticFailover;
import io.batondb.core.control.transition.Controller;
import io.batondb.core.control.transition.DrainTracker;
import io.batondb.core.control.transition.LossReporter;
import io.batondb.core.control.transition.OverruledLogReporter;
import io.batondb.core.control.transition.RestartEpoch;
import io.batondb.core.control.transition.SuspensionReporter;
import io.batondb.core.control.transition.TransitionRequests;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PerformanceMessage;
import io.batondb.core.message.Probe;
import io.batondb.core.message.ResumeMessage;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.SwitchoverMessage;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.core.node.metrics.RequestTracker;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupService;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.shard.MarkerRound;
import io.batondb.core.partition.shard.Replica;
import io.batondb.core.partition.shard.Shard;
import io.batondb.core.partition.shard.ShardReport;
import io.batondb.producer.RelayConnections;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.SuspensionStatus;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.LeaseRequest;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.runtime.ConnectionListener;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A server that knows its pair. It owns the parts of the state machine, their timers, and the
 * dispatch of messages.
 */
final class RunningNode {
  private static final Duration TICK_INTERVAL = FailureDetector.TICK_INTERVAL;
  private static final int MAINTENANCE_TICKS = 4;
  private static final int TICKS_PER_SECOND = 20;

  /** Lets the last answers and the announcements of the new leaders reach the clients. */
  private static final Duration STOP_DELAY = Duration.ofMillis(150);

  private final NodeEnvironment environment;
  private final ControlContext context;
  private final ShardContext shardContext;
  private final Subscriptions subscriptions;
  private final SubscriptionGate subscriptionGate;
  private final Relay relay;
  private final BackupService backups;
  private final Shard shard;
  private final UrgencyPolicy urgencyPolicy;
  private final LeaderPolicy leaderPolicy;
  private final StatusCollector statusCollector;
  private final DrainTracker drainTracker = new DrainTracker();
  private final Controller controller;
  private final LossReporter lossReporter;
  private final SuspensionReporter suspensionReporter;
  private final OverruledLogReporter overruledLogReporter;
  private final RestartEpoch restartEpoch;
  private final Balancer balancer;
  private final QuarantineCleaner quarantineCleaner;
  private final DocumentPruner documentPruner;
  private final AutomaticFailover automaticFailover;
  private final DiskGuard diskGuard;
  private final RestartGuard restartGuard;
  private final DiskWitness witness;
  private final PeerSessions peerSessions;
  private final ChangeBarrier changeBarrier;
  private final AdminService adminService;
  private final RecoveryService recovery;
  private final LinkedReleases linkedReleases;
  private final PerformanceCollector performance;
  private final HealthLog healthLog;
  private final ProblemLog problemLog;
  private final ServerObserver observer;
  private final ServerReporter reporter;
  private long tickCount;

  RunningNode(
      ServerInfo self,
      NodeSettings settings,
      NodeEnvironment environment,
      MetadataCache metadata,
      Subscriptions subscriptions,
      DiskRegistration registration,
      RequestTracker requests,
      ConnectionListener receiver) {
    witness = new DiskWitness(registration.getResumedRuns()::getObservations);
    this.subscriptions = subscriptions;
    ControlEnvironment controlEnvironment = environment.toControlEnvironment();
    var peers =
        new PeerNetwork(
            self,
            registration.getIdentity(),
            controlEnvironment,
            metadata,
            this::reportUnreachable,
            this::handleObjection,
            receiver);
    peerSessions = new PeerSessions(self.name(), peers, witness);
    this.environment = environment;
    context =
        ControlContext.create(self, settings, controlEnvironment, metadata, peers, registration);
    shardContext = environment.createShardContext(context);
    relay =
        new Relay(
            environment.scheduler(),
            new RelayConnections(
                self, environment.scheduler(), environment.transport(), metadata::getView),
            shardContext::isAuthoritative);
    backups = new BackupService(shardContext, environment.backupStorage());
    shard = new Shard(shardContext, backups, registration, this::handleShardReport);
    subscriptionGate =
        new SubscriptionGate(environment.scheduler(), () -> shard.countLeaderless() == 0);
    observer = new ServerObserver(context, shardContext, shard);
    reporter =
        new ServerReporter(environment, context, shardContext, shard, backups, observer, requests);
    urgencyPolicy = new UrgencyPolicy(context);
    diskGuard = new DiskGuard(context, registration, shard);
    registration.setTimeSource(
        () -> context.clock().isSynchronized() ? context.getTimeMillis() : 0);
    reporter.addProblemSource(context.clock());
    reporter.addProblemSource(diskGuard);
    reporter.addProblemSource(backups);
    restartGuard = new RestartGuard(context, registration, witness, shard);
    reporter.addProblemSource(context.storeAudit());
    reporter.addProblemSource(peers);
    linkedReleases = new LinkedReleases(context, shard.getRouterPool());
    reporter.addProblemSource(linkedReleases);
    reporter.addProblemSource(new CertificateCheck(self, environment.transport()));
    leaderPolicy =
        new LeaderPolicy(context, shardContext, shard, observer::sampleServingPartitions);
    reporter.addProblemSource(leaderPolicy);
    statusCollector = new StatusCollector(context, this::createReport);
    controller =
        new Controller(
            context,
            statusCollector::collectRound,
            onConfirmed -> MarkerRound.sendMarkers(context, shard.getReplicas(), onConfirmed),
            drainTracker);
    var transitions = new TransitionRequests(context, controller, statusCollector);
    changeBarrier = new ChangeBarrier(context);
    recovery =
        new RecoveryService(
            context,
            transitions,
            () -> shard.getReplicas().stream().map(Replica::describeCopy).toList());
    performance = new PerformanceCollector(context, reporter::samplePerformance);
    adminService =
        new AdminService(
            context, statusCollector, performance, transitions, changeBarrier, recovery);
    lossReporter = new LossReporter(context, statusCollector);
    suspensionReporter =
        new SuspensionReporter(
            context,
            statusCollector,
            () -> leadsPartitionIn(SuspensionStatus.State.AWAITING_REPORT));
    overruledLogReporter = new OverruledLogReporter(context, restartGuard::listUnreportedRanges);
    restartEpoch =
        new RestartEpoch(context, () -> leadsPartitionIn(SuspensionStatus.State.AWAITING_EPOCH));
    reporter.addProblemSource(suspensionReporter);
    documentPruner =
        new DocumentPruner(environment.roleStore(), metadata, context.election()::isController);
    balancer = new Balancer(context, statusCollector);
    quarantineCleaner =
        new QuarantineCleaner(shardContext, shard, statusCollector, environment.disk());
    healthLog = new HealthLog(context);
    problemLog =
        new ProblemLog(
            () -> observer.hasSymptom() || !reporter.listProblems().isEmpty(),
            onProblems ->
                statusCollector.collectStatus(status -> onProblems.accept(status.problems())),
            LoggerFactory.getLogger(ProblemLog.class)::warn);
    automaticFailover = new AutomaticFailover(context, controller, statusCollector, transitions);
    reporter.addProblemSource(automaticFailover);
    reporter.addProblemSource(
        problems -> shard.getReplicas().forEach(replica -> replica.collectProblems(problems)));
  }

  void start() {
    restartGuard.startReplicas();
    context.storeAudit().start();
    tick();
  }

  private void tick() {
    if (isDiscarded()) {
      return;
    }
    context.scheduler().schedule(TICK_INTERVAL, this::tick);
    context.waitClock().advance();
    urgencyPolicy.updateUrgency();
    context.lease().renew();
    if (tickCount % MAINTENANCE_TICKS == 0 || !context.clock().isSynchronized()) {
      context.clock().update(shard::getLastStreamTimeMillis);
    }
    changeBarrier.advance();
    leaderPolicy.tick();
    shard.tick();
    diskGuard.checkAdmission();
    if (subscriptionGate.tryEndStart()) {
      respondToSubscriptions();
    }
    subscriptions.publishDeferredRoles(context.metadata().getRoles());
    subscriptions.getCatalogFeed().sendPendingChanges();
    relay.maintainConnections(context.peers()::isAlive);
    controller.advance();
    if (tickCount % MAINTENANCE_TICKS == 0) {
      runMaintenance();
    }
    if (tickCount % TICKS_PER_SECOND == 0) {
      runPerSecondTasks();
    }
    tickCount++;
  }

  private void runMaintenance() {
    leaderPolicy.sendHeartbeats();
    context.storeAudit().advance();
    lossReporter.advance();
    recovery.advance();
    suspensionReporter.advance();
    overruledLogReporter.advance();
    restartEpoch.advance();
    backups.advance();
    shard.runMaintenance();
    restartGuard.updateExclusions();
  }

  private void runPerSecondTasks() {
    shard.getReplicas().forEach(Replica::runPerSecondTasks);
    diskGuard.advance();
    witness.forgetRemovedServers(context.metadata().getTopology());
    subscriptions.getLeaderFeed().expireWaiters();
    healthLog.logChanges(shardContext.isDiskFull());
    problemLog.advance();
    reporter.advanceWindows();
    automaticFailover.advance();
    TargetClockProbe.probeTargets(context, shard.getRouterPool());
    balancer.advance();
    documentPruner.pruneDocuments(context.clock());
    quarantineCleaner.deleteQuarantineIfDue();
  }

  /** The replicas come first: a switchover waits for their role records. */
  void onViewChanged(PairView view) {
    if (isDiscarded()) {
      environment
          .disk()
          .quarantineAndRestart(
              "the data of cluster=" + context.getCluster() + " has been discarded");
      return;
    }
    if (view.topology().findServer(context.self().id()) == null) {
      context.scheduler().schedule(STOP_DELAY, this::haltAfterRemoval);
    }
    urgencyPolicy.updateUrgency();
    context.peers().updatePeers();
    shard.getReplicas().forEach(Replica::onViewChanged);
    controller.advance();
    subscriptions.publishView(view);
    backups.onViewChanged();
  }

  private boolean isDiscarded() {
    return context.metadata().getTopology().getGeneration(context.getCluster())
        != context.generation();
  }

  void respondToSubscriptions() {
    if (subscriptionGate.isOpen(subscriptions.countSubscriptions())) {
      subscriptions.respondToSubscriptions(context.metadata().getView(), shard.getLeaderships());
    }
  }

  /**
   * @throws BatonException if the request is malformed, and has not been answered
   */
  void handleRequest(Message request, Responder responder) {
    switch (request) {
      case PartitionRequest partitionRequest -> shard.handleRequest(partitionRequest, responder);

      case PeerMessage.ClockRequest probe -> {
        linkedReleases.recordSource(probe);
        responder.respond(new PeerMessage.ClockResponse(context.clock().createStamp()));
      }
      case BackupRequest backupRequest -> backups.handleRequest(backupRequest, responder);
      case ChangeRequest changes -> shard.getFeeds().handleRequest(changes, responder);
      case LeaseRequest _ -> responder.respond(describeLease());
      case AdminRequest adminRequest -> adminService.handleRequest(adminRequest, responder);
      default ->
          throw BatonException.invalid("%s is not a request", request.getClass().getSimpleName());
    }
  }

  /** Lets a gateway evaluate {@link ShardContext#isAuthoritative} for this server. */
  private LeaseRequest.Response describeLease() {
    return new LeaseRequest.Response(
        getLeaseRemainingNanos(),
        context.metadata().getRoles().getFirstIntactEpoch(context.getCluster()));
  }

  PeerMessage.DiskResponse handleDiskQuery(PeerMessage.DiskQuery query) {
    if (!query.pairId().equals(context.metadata().getTopology().pairId())) {
      throw BatonException.invalid(
          "pairId=%s is not the pair of server=%s",
          Diagnostics.describeValue(query.pairId()), context.self().name());
    }
    int serverId = query.server().id();
    return new PeerMessage.DiskResponse(
        peerSessions.isConnected(serverId) && context.peers().isAlive(serverId),
        witness.getObservations(serverId),
        witness.getStoredObservations(serverId),
        context.peers().listUnresponsiveServerIds());
  }

  private void handleObjection(DiskObservation observation) {
    diskGuard.handleObjection(observation);
  }

  Relay getRelay() {
    return relay;
  }

  DiskWitness getWitness() {
    return witness;
  }

  PeerSessions getPeerSessions() {
    return peerSessions;
  }

  void handlePeerMessage(PeerMessage.Hello sender, Message message) {
    // After a discard, a partition has two Raft groups until every server has learned of it.
    if ((message instanceof PeerMessage.ForPartition || message instanceof PeerMessage.Report)
        && (isDiscarded() || !context.peers().hasCurrentGeneration(sender))) {
      return;
    }
    int serverId = sender.serverId();
    switch (message) {
      case PeerMessage.ForPartition forPartition -> {
        if (message instanceof PeerMessage.RaftEnvelope envelope) {
          witness.recordSequence(serverId, envelope.durableSequence());
          if (!restartGuard.admitMessage(envelope)) {
            return;
          }
        }
        Replica replica = shard.findReplica(forPartition.partition());
        if (replica != null) {
          replica.receive(serverId, forPartition);
        }
      }
      case PeerMessage.DiskObjection objection -> handleObjection(objection.observation());
      case Probe probe -> context.peers().getDetector().recordProbe(serverId, probe);
      case PeerMessage.Heartbeat heartbeat -> {
        witness.recordSequence(serverId, heartbeat.durableSequence());
        observer.recordServing(heartbeat.servingPartitions());
        context.grantors().recordHeartbeat(serverId);
        context.peers().onHeartbeat(serverId, heartbeat, context.clock().getWitnesses());
      }
      case PeerMessage.DefinitionRequest request ->
          changeBarrier.respondToRequest(serverId, request);
      case PeerMessage.DefinitionResponse response ->
          changeBarrier.receiveResponse(serverId, response);
      case PeerMessage.CopyListRequest request -> recovery.respondToRequest(serverId, request);
      case PeerMessage.CopyList copies -> recovery.receiveCopies(serverId, copies);
      case PeerMessage.DrainNotice notice -> recordDrain(notice);
      case ResumeMessage resume -> restartGuard.getResumeGuard().receiveMessage(serverId, resume);
      case SwitchoverMessage measurement -> {
        controller.receiveMessage(serverId, measurement);
        urgencyPolicy.recordMeasurement();
      }
      case PeerMessage.ReportRequest request -> statusCollector.respondToRequest(serverId, request);
      case PeerMessage.Report report -> statusCollector.receiveReport(serverId, report);
      case PerformanceMessage poll -> performance.receiveMessage(serverId, poll);
      default -> context.metadata().offer(message);
    }
  }

  private void reportUnreachable(int serverId) {
    shard.getReplicas().forEach(replica -> replica.reportUnreachable(serverId));
    leaderPolicy.onDisconnect(serverId);
  }

  private void handleShardReport(ShardReport report) {
    switch (report) {
      case ShardReport.Elected(LeaderUpdate update) -> {
        reporter.recordElections(update);
        subscriptions.getLeaderFeed().publishUpdate(update, context.self().id());
      }
      case ShardReport.RoleApplied(int partition, RoleEntry entry, boolean hasBacklog) ->
          controller.recordRoleEntry(partition, entry, hasBacklog);
      case ShardReport.Drained(PeerMessage.DrainNotice notice) -> {
        controller.announceDrain(notice);
        recordDrain(notice);
      }
    }
  }

  private void recordDrain(PeerMessage.DrainNotice notice) {
    drainTracker.recordDrain(notice);
    controller.advance();
  }

  private PeerMessage.Report createReport(long requestId) {
    return reporter.createReport(
        requestId, isReady(), automaticFailover.getOwnerHeartbeatAgeMillis());
  }

  void collectMetrics(Consumer<NodeMetrics> onMetrics) {
    statusCollector.collectSettledStatus(status ->
        onMetrics.accept(reporter.createMetrics(status, createReport(0), relay, adminService)));
  }

  int getClientPercent() {
    return leaderPolicy.getClientPercent();
  }

  long getLeaseRemainingNanos() {
    return context.lease().getRemainingNanos();
  }

  WriteHealth getWriteHealth() {
    return observer.getHealth(isActive());
  }

  boolean isActive() {
    return !leaderPolicy.isStopping()
        && context.getRole() == Role.ACTIVE
        && context.lease().isValid();
  }

  AgreedClock getClock() {
    return context.clock();
  }

  boolean isReady() {
    return context.clock().isSynchronized() && !leaderPolicy.isStopping() && shard.isCaughtUp();
  }

  void stopGracefully(Runnable onStopped) {
    leaderPolicy.resignAll(() ->
        context.scheduler().schedule(STOP_DELAY, () -> restartGuard.recordCleanStop(onStopped)));
  }

  @Nullable AppliedLog findLog(int partition) {
    Replica replica = shard.findReplica(partition);
    return replica == null ? null : replica.getLog();
  }

  private void haltAfterRemoval() {
    throw new RemovedServerException(context.self().name());
  }

  private boolean leadsPartitionIn(SuspensionStatus.State state) {
    return shard.getReplicas().stream().anyMatch(replica -> replica.isSuspendedIn(state));
  }
}
