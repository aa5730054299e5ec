package io.batondb.server;

import com.sun.management.OperatingSystemMXBean;
import io.batondb.core.common.NodeSettings;
import io.batondb.core.common.ResourceUsage;
import io.batondb.core.common.TimeSource;
import io.batondb.core.control.port.Disk;
import io.batondb.core.message.PeerMessages;
import io.batondb.core.node.Gateway;
import io.batondb.core.node.GatewaySettings;
import io.batondb.core.node.Node;
import io.batondb.core.node.NodeEnvironment;
import io.batondb.core.port.ServerLog;
import io.batondb.cql.server.CqlLimits;
import io.batondb.cql.server.CqlServer;
import io.batondb.cql.server.NoticeReceiver;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.server.backup.ThreadedBackupStorage;
import io.batondb.server.codec.ThreadedCodecPool;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.http.HttpApi;
import io.batondb.server.rolestore.RoleStoreCopier;
import io.batondb.server.rolestore.RoleStoreLogin;
import io.batondb.server.rolestore.ZooKeeperRoleStore;
import io.batondb.server.warmup.EarlyCollector;
import io.batondb.server.warmup.WarmUpTrigger;
import io.batondb.storage.log.LogSettings;
import io.batondb.storage.log.WriteAheadLog;
import io.batondb.storage.rows.LocalRowStore;
import io.batondb.storage.rows.RowStoreSettings;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a storage server: a {@link Node} on its owner thread, with sockets, disks and the role
 * store.
 */
final class ServerInstance implements Disk {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerInstance.class);
  private static final Duration TIME_PUBLISH_INTERVAL = Duration.ofMillis(200);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(7);

  private final ServerConfig config;
  private final NettyRuntime runtime;
  private final NettyRuntime gatewayRuntime;
  private final Gateway gateway;
  private final Node node;
  private final HttpApi http;
  private final @Nullable CqlServer cql;
  private final DataDirectory directory;
  private final Consumer<String> requestRestart;
  private final AtomicBoolean restartRequested = new AtomicBoolean();
  private volatile boolean active;
  private volatile @Nullable Thread warmUpThread;

  /** Releases what the server has opened; the first element runs first. */
  private final Deque<Runnable> closeActions = new ArrayDeque<>();

  ServerInstance(
      ServerConfig config,
      TransportSecurity security,
      DataDirectory directory,
      Consumer<String> requestRestart,
      Consumer<Throwable> onFatal)
      throws IOException {
    this.directory = directory;
    this.requestRestart = requestRestart;
    this.config = config;
    int ioThreadCount = config.getIoThreadCount(Runtime.getRuntime().availableProcessors());
    runtime =
        NettyRuntime.create(
            "baton-owner", PeerMessages.CODEC, ioThreadCount, config.addressMap(), security);
    runtime.setFatalHandler(onFatal);
    gatewayRuntime =
        NettyRuntime.create("baton-gateway", PeerMessages.CODEC, 0, config.addressMap(), security);
    gatewayRuntime.setFatalHandler(onFatal);
    gateway =
        new Gateway(
            config.name(),
            GatewaySettings.forHeap(Runtime.getRuntime().maxMemory()),
            gatewayRuntime.getScheduler(),
            gatewayRuntime.getTransport());
    try {
      cql = startCql(security);
      runtime.setGateway(gatewayRuntime, cql == null ? gateway : new NoticeReceiver(cql, gateway));
      node = createNode(onFatal);
      runtime.listen(config.address(), node);
      http = startHttp();
    } catch (IOException | RuntimeException e) {
      releaseResources();
      throw e;
    }
    runtime.getScheduler().execute(node::start);
    LOGGER.info(
        "server={} listens on address={} with ioThreads={} and tls={}",
        config.name(),
        config.address(),
        ioThreadCount,
        security.describeProvider());
  }

  private Node createNode(Consumer<Throwable> onFatal) throws IOException {
    Scheduler scheduler = runtime.getScheduler();

    var log =
        WriteAheadLog.open(
            directory.getLogDirectory(),
            LogSettings.DEFAULT.withErasureDelay(config.getErasureDelay()),
            runtime.getPacedExecutor(),
            onFatal);
    closeActions.addFirst(log::close);
    long heapBytes = Runtime.getRuntime().maxMemory();
    NodeSettings settings = config.createNodeSettings(heapBytes);
    var rows =
        LocalRowStore.open(
            directory.getRowDirectory(),
            RowStoreSettings.forProcess()
                .withDiskReserve(settings.diskReserveBytes())
                .withErasureDelay(config.getErasureDelay().dividedBy(2))
                .withStaggeredFlushes(ThreadLocalRandom.current()),
            scheduler,
            onFatal);
    closeActions.addFirst(rows::close);
    var login = new RoleStoreLogin(runtime.getSecurity(), runtime.getSecurity().getServerPair());
    var roleStore =
        ZooKeeperRoleStore.open(config.roleStore(), config.addressMap(), login, scheduler);
    closeActions.addFirst(roleStore::close);
    var codecPool = new ThreadedCodecPool(scheduler);
    closeActions.addFirst(codecPool::close);
    var backupStorage = new ThreadedBackupStorage(scheduler, settings.diskReserveBytes());
    closeActions.addFirst(backupStorage::close);
    var environment =
        new NodeEnvironment(
            scheduler,
            runtime.getTransport(),
            log,
            rows,
            roleStore,
            this,
            codecPool,
            backupStorage,
            ServerInstance::getCpuMicros);
    var created = new Node(config.name(), settings, environment);
    created.addViewListener(view -> requireSamePair(login.pair(), view.roles().pairName()));
    created.addViewListener(view -> directory.claimForPair(view.topology()));
    created.addViewListener(view -> directory.raiseFeatureLevel(view.catalog().featureLevel()));
    created.addViewListener(view -> prepareSwitchovers(view, log));
    EarlyCollector.create(scheduler)
        .ifPresent(
            collector -> created.addViewListener(view -> collector.followRoles(view.roles())));
    created.addViewListener(
        view -> gatewayRuntime.getScheduler().execute(() -> gateway.setServerView(view)));
    if (cql != null) {
      created.addViewListener(cql::setServerView);
      CqlServer port = cql;
      scheduler.execute(() -> publishAgreedTime(created, port));
    }
    scheduler.execute(() ->
        created.followClientPercent(percent ->
            gatewayRuntime.getScheduler().execute(() -> gateway.setClientPercent(percent))));
    created.setSavedDocuments(RoleStoreCopier.readSavedDocuments(config.dataDirectory()));
    var copier = new RoleStoreCopier(config.dataDirectory(), config.name(), scheduler, created);
    closeActions.addFirst(copier::close);
    scheduler.execute(copier::pollMetadata);
    return created;
  }

  private void prepareSwitchovers(PairView view, ServerLog log) {
    ServerInfo self = view.topology().findServer(config.name());
    active = self != null && view.roles().getRole(self.cluster()).isOwner();
    if (warmUpThread == null && self != null && view.roles().roles().size() > 1) {
      Path scratchDirectory = directory.getWarmUpDirectory();
      warmUpThread =
          WarmUpTrigger.start(
              log,
              () -> active,
              runtime
                  .getSecurity()
                  .withExpectedHost(Address.parse("address", self.address()).host()),
              scratchDirectory,
              () -> DataDirectory.tryDeleteTree(scratchDirectory));
    }
  }

  /** Callers get their permissions in {@code certificatePair}, which is null without TLS. */
  private void requireSamePair(@Nullable String certificatePair, String pairName) {
    if (certificatePair != null && !certificatePair.equals(pairName)) {
      throw BatonException.invalid(
          "the certificate in tlsDirectory=%s is for a server of pair=%s, but the role store holds pair=%s",
          config.tlsDirectory(), certificatePair, pairName);
    }
  }

  private void publishAgreedTime(Node source, CqlServer port) {
    TimeSource clock = source.findClock();
    if (clock != null && clock.isSynchronized()) {
      port.setAgreedTime(clock.getTimeMicros());
    }
    runtime.getScheduler().schedule(TIME_PUBLISH_INTERVAL, () -> publishAgreedTime(source, port));
  }

  private @Nullable CqlServer startCql(TransportSecurity security) {
    if (config.cqlAddress() == null) {
      return null;
    }
    var started =
        new CqlServer(
            config.name(),
            config.cqlAddress(),
            config.addressMap(),
            security,
            CqlLimits.forHeap(Runtime.getRuntime().maxMemory()));
    closeActions.addFirst(started::close);
    return started;
  }

  /** See {@link CqlServer#drainConnections}. */
  void drainDrivers() {
    if (cql != null) {
      cql.drainConnections();
    }
  }

  private HttpApi startHttp() {
    var started =
        HttpApi.start(
            config,
            runtime.getSecurity(),
            new HttpApi.Health(
                runtime.getScheduler(),
                node::getWriteHealth,
                node::isReady,
                node::collectMetrics,
                cql == null ? null : cql::collectMetrics,
                () ->
                    List.of(
                        new ResourceUsage(
                            "client_connections",
                            runtime.getClientConnectionCount(),
                            NettyRuntime.MAX_CLIENT_CONNECTION_COUNT),
                        new ResourceUsage(
                            "inbox_bytes",
                            runtime.getInboxBytes(),
                            runtime.getInboxCapacityBytes()),
                        gateway.getUsage())));
    runtime
        .getScheduler()
        .execute(() ->
            node.addViewListener(view ->
                view.topology().servers().stream()
                    .filter(server -> server.name().equals(config.name()))
                    .forEach(started::connectToCluster)));
    return started;
  }

  private static long getCpuMicros() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getProcessCpuTime()
        / 1000;
  }

  /** Transfers this server's leaderships, waiting for a limited time, and then stops. */
  void stopGracefully() {
    gatewayRuntime.getScheduler().execute(gateway::announceStop);
    var stopped = new CompletableFuture<Boolean>();
    runtime.getScheduler().execute(() -> node.stopGracefully(() -> stopped.complete(true)));
    if (!stopped.completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join()) {
      LOGGER.warn("the leaderships were not transferred within timeout={}", STOP_TIMEOUT);
    }
    stopAbruptly();
  }

  void stopAbruptly() {
    http.close();
    releaseResources();
  }

  @Override
  public void quarantineAndRestart(String reason) {
    if (!restartRequested.getAndSet(true)) {
      requestRestart.accept(reason);
    }
  }

  @Override
  public void deleteQuarantine() {
    Thread.ofVirtual().start(directory::deleteQuarantine);
  }

  private void releaseResources() {
    // The owner thread ends first, because it uses everything else.
    runtime.close();
    gatewayRuntime.close();
    Optional.ofNullable(warmUpThread).ifPresent(Thread::interrupt);
    closeActions.forEach(Runnable::run);
  }
}
