package io.batondb.server;

import io.batondb.core.node.RemovedServerException;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.server.command.AsyncLogStream;
import io.batondb.server.config.ListenAddresses;
import io.batondb.server.config.ServerConfig;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.log.CorruptLogException;
import io.batondb.storage.rows.CorruptRowStoreException;
import io.batondb.transport.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One storage server. It starts again on empty stores, inside the same process, if its disk turns
 * out to be unusable, and on the same stores if one has failed for lack of space.
 */
public final class BatonServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatonServer.class);
  private static final int FATAL_EXIT_STATUS = 1;

  /** Is not a failure, so that a supervisor does not start the server again. */
  private static final int REMOVED_EXIT_STATUS = 0;

  private static final Duration FULL_DISK_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final ServerConfig config;
  private final TransportSecurity security;
  private final Consumer<Throwable> onFatal;
  private final DataDirectory directory;
  private final StartSpace startSpace;
  private volatile @Nullable ServerInstance instance;

  /**
   * Opens the data directory and listens. Waits while the disk is full, but not for the role store.
   * From then on, a fatal error halts the process.
   *
   * @param insecure whether plaintext may leave loopback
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
    var security = TransportSecurity.create(config.tlsDirectory(), insecure);
    ListenAddresses.requireAllowed("address", config.address(), security);
    ListenAddresses.requireAllowed("httpAddress", config.httpAddress(), security);
    if (config.cqlAddress() != null) {
      // A renewal may drop this host: only drivers that check it would refuse the certificate.
      security.requireAllowed("cqlAddress", Address.parse("cqlAddress", config.cqlAddress()));
    }
    try {
      var server = new BatonServer(config, security, onFatal);
      server.startInstance(null);
      server.startSpace.maintainBallast(
          config.createNodeSettings(Runtime.getRuntime().maxMemory()).diskReserveBytes());
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open dataDirectory=%s: %s".formatted(config.dataDirectory(), e), e);
    }
  }

  private BatonServer(ServerConfig config, TransportSecurity security, Consumer<Throwable> onFatal)
      throws IOException {
    this.security = security;
    this.config = config;
    this.onFatal = onFatal;
    directory = DataDirectory.open(config.dataDirectory(), config.name());
    startSpace = new StartSpace(directory, FULL_DISK_RETRY_INTERVAL);
  }

  /** The stores are set aside first unless {@code quarantineReason} is null. */
  private synchronized void startInstance(@Nullable String quarantineReason) throws IOException {
    if (quarantineReason != null) {
      startSpace.runStart(() -> directory.quarantineData(quarantineReason));
    }
    startSpace.runStart(this::openStores);
  }

  private void openStores() throws IOException {
    try {
      instance = createInstance();
    } catch (CorruptLogException e) {
      directory.quarantineData(e.toString());
      instance = createInstance();
    } catch (CorruptRowStoreException e) {
      directory.quarantineRows(e.toString());
      instance = createInstance();
    }
  }

  private ServerInstance createInstance() throws IOException {
    return new ServerInstance(
        config, security, directory, this::requestRestart, this::handleFailure);
  }

  /**
   * The row store has recorded the damage of its metadata, and reports it when it is reopened. A
   * full disk fails only the operations that cannot be repeated, from which an open recovers. The
   * failed store runs no more callbacks, unlike the owner thread after an unchecked exception.
   */
  void handleFailure(Throwable error) {
    if (error instanceof CorruptRowStoreException) {
      requestRestart(null);
    } else if (error instanceof IOException && FullDiskRetry.isCausedByFullDisk(error)) {
      LOGGER.error("reopening the stores, since the disk is full: {}", error.toString());
      requestRestart(null);
    } else {
      onFatal.accept(error);
    }
  }

  /** The stores are set aside unless {@code reason} is null. */
  private void requestRestart(@Nullable String reason) {
    Thread.ofPlatform()
        .name("baton-restart")
        .uncaughtExceptionHandler((_, error) -> onFatal.accept(error))
        .start(() -> restartInstance(reason));
  }

  private synchronized void restartInstance(@Nullable String reason) {
    if (instance == null) {
      return;
    }
    instance.stopAbruptly();
    instance = null;
    try {
      startInstance(reason);
    } catch (IOException e) {
      onFatal.accept(e);
    }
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
      AsyncLogStream.haltProcess(
          error instanceof RemovedServerException ? REMOVED_EXIT_STATUS : FATAL_EXIT_STATUS);
    }
  }

  /**
   * Moves Cassandra's drivers to other servers, waiting for a limited time. Precedes {@link
   * #close}.
   */
  public void drainDrivers() {
    ServerInstance current = instance;
    if (current != null) {
      current.drainDrivers();
    }
  }

  /** Transfers this server's leaderships, waiting for a limited time, and then stops. */
  @Override
  public void close() {
    startSpace.close();
    stopInstance();
  }

  private synchronized void stopInstance() {
    if (instance != null) {
      instance.stopGracefully();
      instance = null;
      LOGGER.info("server={} has stopped", config.name());
    }
  }
}
