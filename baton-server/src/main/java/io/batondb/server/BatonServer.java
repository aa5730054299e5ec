package io.batondb.server;

import com.sun.management.OperatingSystemMXBean;
import io.batondb.core.Node;
import io.batondb.core.NodeSettings;
import io.batondb.core.PeerMessages;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.net.NettyRuntime;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.server.config.ListenAddresses;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.http.HttpApi;
import io.batondb.server.rolestore.ZooKeeperRoleStore;
import io.batondb.storage.log.WriteAheadLog;
import io.batondb.storage.rows.RocksRowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One storage server: a {@link Node} on its owner thread, with sockets, disks and the role store.
 */
public final class BatonServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatonServer.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final int FATAL_EXIT_STATUS = 1;

  private final ServerConfig config;
  private final NettyRuntime runtime;
  private final Node node;
  private final HttpApi http;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Releases what the server has opened; the first element runs first. */
  private final Deque<Runnable> closeActions = new ArrayDeque<>();

  /**
   * Opens the data directory and listens. Does not wait for the role store. From then on, a fatal
   * error halts the process.
   *
   * @param insecure whether addresses other than loopback may be bound
   * @throws BatonException if an address or the data directory is refused
   * @throws UncheckedIOException if a file cannot be opened or an address cannot be bound
   */
  public static BatonServer start(ServerConfig config, boolean insecure) {
    return start(config, insecure, BatonServer::haltProcess);
  }

  /**
   * Starts a server that passes a failed disk or a violated invariant to {@code onFatal}, on any
   * thread.
   */
  static BatonServer start(ServerConfig config, boolean insecure, Consumer<Throwable> onFatal) {
    ListenAddresses.requireAllowed("address", config.address(), insecure);
    ListenAddresses.requireAllowed("httpAddress", config.httpAddress(), insecure);
    return new BatonServer(config, onFatal);
  }

  private BatonServer(ServerConfig config, Consumer<Throwable> onFatal) {
    this.config = config;
    int ioThreadCount = config.getIoThreadCount(Runtime.getRuntime().availableProcessors());
    runtime =
        NettyRuntime.create("baton-owner", PeerMessages.CODEC, ioThreadCount, config.addressMap());
    runtime.setFatalHandler(onFatal);
    try {
      node = createNode(onFatal);
      runtime.listen(config.address(), node);
      http = startHttp();
    } catch (RuntimeException e) {
      releaseResources();
      throw e;
    }
    runtime.getScheduler().execute(node::start);
    LOGGER.info(
        "server={} listens on address={} with ioThreads={}",
        config.name(),
        config.address(),
        ioThreadCount);
  }

  private Node createNode(Consumer<Throwable> onFatal) {
    Scheduler scheduler = runtime.getScheduler();
    try {
      var directory = DataDirectory.open(config.dataDirectory(), config.name());
      var log = WriteAheadLog.open(directory.getLogDirectory(), scheduler, onFatal);
      closeActions.addFirst(log::close);
      var rows = RocksRowStore.open(directory.getRowDirectory(), scheduler, onFatal);
      closeActions.addFirst(rows::close);
      var roleStore = ZooKeeperRoleStore.open(config.roleStore(), config.addressMap(), scheduler);
      closeActions.addFirst(roleStore::close);
      var environment =
          new NodeEnvironment(
              scheduler, runtime.getTransport(), log, rows, roleStore, BatonServer::getCpuMicros);
      var created =
          new Node(
              config.name(), NodeSettings.forHeap(Runtime.getRuntime().maxMemory()), environment);
      created.addViewListener(view -> directory.claimForPair(view.topology()));
      return created;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open dataDirectory=%s: %s".formatted(config.dataDirectory(), e), e);
    }
  }

  private HttpApi startHttp() {
    var started =
        HttpApi.start(
            config, new HttpApi.Health(runtime.getScheduler(), node::isActive, node::isReady));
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

  /** Skips the shutdown hooks: after a fatal error, no more state may be written or sent. */
  private static void haltProcess(Throwable error) {
    try {
      if (error instanceof BatonException) {
        LOGGER.error("halting: {}", error.getMessage());
      } else {
        LOGGER.error("halting after a fatal error", error);
      }
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_STATUS);
    }
  }

  /** Transfers this server's leaderships, waiting for a limited time, and then stops. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    var stopped = new CompletableFuture<Boolean>();
    runtime.getScheduler().execute(() -> node.stopGracefully(() -> stopped.complete(true)));
    if (!stopped.completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join()) {
      LOGGER.warn("the leaderships were not transferred within timeout={}", STOP_TIMEOUT);
    }
    http.close();
    releaseResources();
    LOGGER.info("server={} has stopped", config.name());
  }

  private void releaseResources() {
    // The owner thread ends first, because it uses everything else.
    runtime.close();
    closeActions.forEach(Runnable::run);
  }
}
