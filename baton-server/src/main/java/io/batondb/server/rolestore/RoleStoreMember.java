package io.batondb.server.rolestore;

import static io.batondb.server.rolestore.VerifiedSnapshotLog.INITIALIZE_FILE;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.server.command.AsyncLogStream;
import io.batondb.server.config.ListenAddresses;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.transport.TransportSecurity;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.watch.WatchManagerFactory;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of an embedded ZooKeeper ensemble, which may have a single member.
 *
 * <p>A member whose directory is damaged, or empty and not {@linkplain #initializeDirectory
 * initialized}, copies the leader's data before it votes. Among members with equal data, the
 * highest id leads.
 */
public final class RoleStoreMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleStoreMember.class);

  private static final String DATABASE_DIRECTORY = "version-2";
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int INIT_LIMIT_TICKS = 20;
  private static final int UNLIMITED_CONNECTIONS = 0;
  private static final int DEFAULT_BACKLOG = -1;
  private static final int LOG_PREALLOCATION_BYTES = 4 << 20;

  private static final Duration FIRST_ELECTION_DELAY = Duration.ofMillis(500);
  static final Duration DISK_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** ZooKeeper reads these settings only from system properties. */
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "zookeeper.admin.enableServer",
          "false",
          WatchManagerFactory.ZOOKEEPER_WATCH_MANAGER_NAME,
          FilteringWatchManager.class.getName(),
          "zookeeper.tcpKeepAlive",
          "true",
          "zookeeper.fastleader.maxNotificationInterval",
          "1000",
          "zookeeper.leader.maxTimeToWaitForEpoch",
          "4000",
          "zookeeper.snapCount",
          "20000",
          "zookeeper.snapSizeLimitInKb",
          "32768",
          "zookeeper.nio.numSelectorThreads",
          "1",
          "zookeeper.nio.numWorkerThreads",
          "2",
          "zookeeper.commitProcessor.numWorkerThreads",
          "2");

  private final QuorumPeer peer;

  private RoleStoreMember(QuorumPeer peer) {
    this.peer = peer;
  }

  /**
   * Allows the member to vote with an empty database. Do this only once, for a new ensemble: on a
   * replaced disk it could make the ensemble forget committed transactions.
   *
   * @throws BatonException if the directory already holds a database
   */
  public static void initializeDirectory(RoleStoreConfig config) {
    Path directory = config.dataDirectory();
    try {
      if (hasDatabase(directory)) {
        throw BatonException.conflict("dataDirectory=%s already holds a role store", directory);
      }
      Files.write(Files.createDirectories(directory).resolve(INITIALIZE_FILE), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot initialize dataDirectory=%s: %s".formatted(directory, e), e);
    }
  }

  /**
   * Starts the member, without waiting for a quorum. A disk operation that later fails or hangs
   * halts the process.
   *
   * @param insecure whether plaintext may leave loopback
   */
  public static RoleStoreMember start(RoleStoreConfig config, boolean insecure) {
    // ZooKeeper calls System.exit while it holds monitors that the shutdown hook needs.
    ServiceUtils.setSystemExitProcedure(AsyncLogStream::haltProcess);
    return start(
        config,
        insecure,
        new MemberFailureGuard(
            DISK_TIMEOUT,
            _ -> {},
            failure -> {
              LOGGER.error(
                  "halting the member with dataDirectory={}", config.dataDirectory(), failure);
              AsyncLogStream.haltProcess(ExitCode.UNEXPECTED_ERROR.getValue());
            }));
  }

  static RoleStoreMember start(RoleStoreConfig config, boolean insecure, MemberFailureGuard guard) {
    RoleStoreConfig.Member self = config.getSelf();
    configureSecurity(config, insecure);
    requireBindable(self.electionAddress());
    DEFAULT_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    System.setProperty("zookeeper.db.autocreate", "false");
    QuorumPeerConfig.setStandaloneEnabled(false);
    FileTxnLog.setPreallocSize(LOG_PREALLOCATION_BYTES);
    File directory = config.dataDirectory().toFile();
    try {
      prepareFirstElection(config);
      QuorumPeer peer = createPeer(config, guard);
      peer.start();

      LOGGER.info("member id={} listens on clientAddress={}", config.id(), self.clientAddress());
      return new RoleStoreMember(peer);
    } catch (BindException e) {
      throw new UncheckedIOException(
          "cannot listen on clientAddress=%s: %s".formatted(self.clientAddress(), e.getMessage()),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open dataDirectory=%s: %s".formatted(directory, e), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while starting member id=" + config.id(), e);
    }
  }

  /** ZooKeeper binds this port in the background, and its logger for that is off. */
  private static void requireBindable(String electionAddress) {
    try {
      ListenAddresses.requireBindable(Address.parse("electionAddress", electionAddress));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on electionAddress=%s: %s".formatted(electionAddress, e.getMessage()), e);
    }
  }

  private static void configureSecurity(RoleStoreConfig config, boolean insecure) {
    var security = TransportSecurity.create(config.tlsDirectory(), insecure);
    RoleStoreConfig.Member self = config.getSelf();
    ListenAddresses.requireAllowed("clientAddress", self.clientAddress(), security);
    ListenAddresses.requireAllowed("quorumAddress", self.quorumAddress(), security);
    ListenAddresses.requireAllowed("electionAddress", self.electionAddress(), security);
    for (RoleStoreConfig.Member member : config.members()) {
      security.requireAllowed(
          "quorumAddress", Address.translate(member.quorumAddress(), config.addressMap()));
      security.requireAllowed(
          "electionAddress", Address.translate(member.electionAddress(), config.addressMap()));
    }
    Optional.ofNullable(security.getTlsDirectory()).ifPresent(RoleStoreTls::configureMember);
  }

  private static void prepareFirstElection(RoleStoreConfig config)
      throws IOException, InterruptedException {
    Path directory = config.dataDirectory();
    if (Files.exists(directory.resolve(INITIALIZE_FILE))) {
      // Members that start together then leave the first election to the highest id.
      if (config.members().stream().anyMatch(member -> member.id() > config.id())) {
        Thread.sleep(FIRST_ELECTION_DELAY);
      }
    } else if (!hasDatabase(directory) && config.members().size() == 1) {
      throw BatonException.invalid(
          "dataDirectory=%s is empty and there is no other member to copy from; initialize it to create a new role store",
          directory);
    }
  }

  private static boolean hasDatabase(Path directory) throws IOException {
    Path database = directory.resolve(DATABASE_DIRECTORY);
    if (!Files.isDirectory(database)) {
      return false;
    }
    try (Stream<Path> files = Files.list(database)) {
      return files.anyMatch(file -> file.getFileName().toString().matches("(snapshot|log)\\..*"));
    }
  }

  private static QuorumPeer createPeer(RoleStoreConfig config, MemberFailureGuard guard)
      throws IOException {
    var peer = new MappedQuorumPeer(config, guard);
    peer.initConfigInZKDatabase();
    peer.setElectionType(FAST_LEADER_ELECTION);
    peer.setInitLimit(INIT_LIMIT_TICKS);
    peer.setMultiAddressEnabled(false);
    boolean secure = config.tlsDirectory() != null;
    ServerCnxnFactory clientPort = ServerCnxnFactory.createFactory();
    clientPort.configure(
        Address.parse("clientAddress", config.getSelf().clientAddress()).resolve(),
        UNLIMITED_CONNECTIONS,
        DEFAULT_BACKLOG,
        secure);
    peer.setCnxnFactory(clientPort);
    peer.setSslQuorum(secure);
    peer.initialize();
    return peer;
  }

  int countCachedTransactions() {
    return peer.getActiveServer().getZKDatabase().getCommittedLog().size();
  }

  /** Returns whether this member leads a quorum. */
  public boolean isLeader() {
    return isElected() && isServing();
  }

  boolean isElected() {
    return peer.getPeerState() == QuorumPeer.ServerState.LEADING;
  }

  boolean isServing() {
    return peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
  }

  @Override
  public void close() {

    peer.shutdown();
    try {
      if (!peer.join(STOP_TIMEOUT)) {
        LOGGER.warn("member id={} did not stop within timeout={}", peer.getMyId(), STOP_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
