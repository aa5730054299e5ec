package io.batondb.core.node;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.admin.AdminService;
import io.batondb.core.control.admin.TableLimit;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PerformanceMessage;
import io.batondb.core.node.metrics.LogGrowth;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.core.node.metrics.PerformanceWindow;
import io.batondb.core.node.metrics.RequestTracker;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupService;
import io.batondb.core.partition.shard.Shard;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.LeaderUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Describes one server for {@code status} and for its metrics. */
final class ServerReporter {
  private final NodeEnvironment environment;
  private final ControlContext context;
  private final ShardContext shardContext;
  private final Shard shard;
  private final BackupService backups;
  private final ServerObserver observer;
  private final RequestTracker requests;
  private final PerformanceWindow performanceWindow;
  private final LogGrowth logGrowth = new LogGrowth();
  private final List<ProblemSource> problemSources = new ArrayList<>();
  private long electionCount;

  ServerReporter(
      NodeEnvironment environment,
      ControlContext context,
      ShardContext shardContext,
      Shard shard,
      BackupService backups,
      ServerObserver observer,
      RequestTracker requests) {
    this.environment = environment;
    this.context = context;
    this.shardContext = shardContext;
    this.shard = shard;
    this.backups = backups;
    this.observer = observer;
    this.requests = requests;
    performanceWindow =
        new PerformanceWindow(
            requests, shardContext.stageMetrics(), environment.scheduler()::getNanoTime);
  }

  void addProblemSource(ProblemSource source) {
    problemSources.add(source);
  }

  void recordElections(LeaderUpdate update) {
    electionCount += update.serverId() == context.self().id() ? update.partitions().size() : 0;
  }

  /** Runs every second. */
  void advanceWindows() {
    requests.adjustSampling();
    performanceWindow.advanceWindow();
    logGrowth.recordSize(environment.logStore().getSizeBytes());
  }

  List<Problem> listProblems() {
    var problems = new ArrayList<Problem>();
    problemSources.forEach(source -> source.collectProblems(problems));
    return problems;
  }

  PeerMessage.Report createReport(long requestId, boolean ready, long ownerHeartbeatAgeMillis) {
    var partitions = new ArrayList<PairStatus.PartitionStatus>();
    var links = new ArrayList<PairStatus.LinkStatus>();
    shard.getReplicas().forEach(replica -> replica.collectStatus(partitions, links));
    // The address may have changed since start-up.
    ServerInfo self =
        Objects.requireNonNullElse(
            context.metadata().getTopology().findServer(context.self().id()), context.self());
    double budgetSeconds = logGrowth.estimateRemainingSeconds(shardContext.getLogBudgetBytes());
    var server =
        new PairStatus.ServerStatus(
            self.name(),
            self.address(),
            self.httpUrl(),
            true,
            context.election().isController(),
            environment.roleStore().isConnected(),
            context.metadata().getRoles().epoch(),
            partitions.size(),
            environment.cpuMicros().getAsLong(),
            ready,
            context.lease().isValid(),
            Double.isFinite(budgetSeconds) ? (long) budgetSeconds : null);
    return new PeerMessage.Report(
        requestId,
        server,
        partitions,
        links,
        listProblems(),
        observer.observeConditions(ownerHeartbeatAgeMillis),
        context.grantors().getRemoteHeartbeatAge());
  }

  PerformanceMessage.Sample samplePerformance(long requestId) {
    return performanceWindow.createSample(
        requestId,
        context.self().name(),
        environment.rowStore().getMetrics().disk().sizeBytes(),
        shardContext.getDiskSpace().getWritableBytes(),
        backups.getMetrics().lagMillis());
  }

  NodeMetrics createMetrics(
      PairStatus status, PeerMessage.Report ownReport, Relay relay, AdminService adminService) {
    ServerLog log = environment.logStore();
    long budgetBytes = shardContext.getLogBudgetBytes();
    return new NodeMetrics(
        context.getCluster(),
        context.metadata().getRoles(),
        context.metadata().getTopology(),
        context.metadata().getCatalog().featureLevel(),
        status,
        ownReport,
        requests.copyCounters(),
        shardContext.stageMetrics().createSnapshot(),
        context.lease().getRemainingNanos(),
        electionCount,
        shard.getReplicas().size(),
        shard.countLeaderless(),
        context.peers().countStalledConnections(),
        relay.getForwardedCount(),
        Stream.of(
                context.metadata().listResourceUsage(),
                context.roleStore().listResourceUsage(),
                shardContext.memory().listResourceUsage(),
                List.of(adminService.getUsage(), relay.getUsage(), TableLimit.getUsage(context)))
            .flatMap(List::stream)
            .toList(),
        environment.rowStore().getMetrics(),
        backups.getMetrics(),
        shard.getFeeds().getMetrics(),
        adminService.getMetrics(),
        new NodeMetrics.Log(
            log.getSizeBytes(),
            budgetBytes,
            logGrowth.estimateRemainingSeconds(budgetBytes),
            shardContext.getDiskSpace().getWritableBytes(),
            context.settings().diskReserveBytes()));
  }
}
