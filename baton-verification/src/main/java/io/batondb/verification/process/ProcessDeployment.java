package io.batondb.verification.process;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.ProcessStatus;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.client.TableHandle;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;

/**
 * A local deployment with the workloads' table, the history of one run, and everything that must be
 * closed with it. Thread-safe. A timeout throws {@link AssertionError}.
 */
public final class ProcessDeployment implements AutoCloseable {
  /** How long any step may take. It allows for 16 JVMs on 2 busy cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Small JVMs that start quickly, so that several deployments share one machine. */
  public static final LocalSettings DEFAULT_SETTINGS =
      LocalSettings.DEFAULT
          .withPartitionCount(8)
          .withJvmOptions(
              List.of(
                  "-Xmx384m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-XX:ActiveProcessorCount=2"));

  private static final Duration STATUS_INTERVAL = Duration.ofMillis(80);

  private final Deque<AutoCloseable> resources;
  private final LocalDeployment processes;
  private final PairSession session;
  private final PairSession thirdSession;
  private final TableHandle table;
  private final RecordedTables tables;
  private final Failovers failovers = new Failovers(this);
  private volatile boolean hadFaults;

  private ProcessDeployment(Path directory, LocalSettings settings, Deque<AutoCloseable> resources)
      throws IOException, InterruptedException {
    this.resources = resources;
    PortRange ports = PortRange.reserve();
    resources.push(ports);
    processes = LocalDeployment.up(directory, settings.withBasePort(ports.getBasePort()));
    resources.push(processes);
    session = new PairSession(processes.getClientConfig(Site.EAST), TIMEOUT);
    resources.push(session);
    thirdSession = new PairSession(processes.getThirdClientConfig(), TIMEOUT);
    resources.push(thirdSession);
    tables = new RecordedTables(session, thirdSession);
    table = session.resolveTable(RowKey.TABLE);
  }

  /** Starts a deployment on free ports. {@code directory} receives its data and all logs. */
  public static ProcessDeployment start(Path directory, LocalSettings settings)
      throws IOException, InterruptedException {
    var resources = new ConcurrentLinkedDeque<AutoCloseable>();
    try {
      return new ProcessDeployment(directory, settings, resources);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      closeAll(resources);
      throw exception;
    }
  }

  public LocalDeployment getProcesses() {
    return processes;
  }

  /** Returns a connection to the pair from the site east. */
  public PairSession getSession() {
    return session;
  }

  public PairSession getThirdSession() {
    return thirdSession;
  }

  /** Returns the pair's {@link RowKey#TABLE}. */
  public TableHandle getTable() {
    return table;
  }

  /** Returns the history that lasts for the whole run. */
  public History getHistory() {
    return tables.getMain().history();
  }

  public RecordedTables getTables() {
    return tables;
  }

  /** Returns the servers of both clusters of the pair. */
  public List<ServerInfo> getServers() throws InterruptedException {
    return session.getView().topology().servers();
  }

  public ServerInfo getServer(String name) throws InterruptedException {
    return getServers().stream()
        .filter(server -> server.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Closes {@code resource} with this deployment, before everything that was added earlier. */
  public <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns a client that is closed with this deployment. */
  public BatonClient createClient(ClientConfig config) {
    BatonClientBuilder builder =
        BatonClient.builder()
            .seeds(config.seeds())
            .addressMap(config.addressMap())
            .timeout(TIMEOUT);
    if (config.tlsDirectory() != null) {
      builder.tlsDirectory(config.tlsDirectory());
    }
    return addResource(builder.build());
  }

  /** Returns the configuration of a client that reaches every server, whatever links are cut. */
  public ClientConfig getDirectClientConfig() {
    return ClientConfig.read(processes.getDirectClientConfigFile());
  }

  /** Returns an epoch that has begun, and so a lower bound of the epoch of any later write. */
  public long getKnownEpoch() throws InterruptedException {
    return session.getView().roles().epoch();
  }

  /** Returns whether a process or a link has been disturbed at any time. */
  public boolean hasHadFaults() {
    return hadFaults;
  }

  /** Like {@link #logEvent}, for a fault. */
  void logFault(String text) throws IOException {
    hadFaults = true;
    logEvent(text);
  }

  public Failovers getFailovers() {
    return failovers;
  }

  /** Appends a line to {@code events.log}, to be read beside the logs of the processes. */
  public synchronized void logEvent(String text) throws IOException {
    Files.writeString(
        processes.getDirectory().resolve("events.log"),
        Instant.now() + " " + text + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /** Waits until {@code condition} is met, for at most {@link #TIMEOUT}. */
  public void waitUntil(String description, Polling.Condition condition)
      throws IOException, InterruptedException {
    logEvent("waiting until " + description);
    if (!Polling.waitUntil(TIMEOUT, condition)) {
      throw new AssertionError("timeout=%s passed before %s".formatted(TIMEOUT, description));
    }
  }

  /** Returns the first status of the pair that meets {@code condition}. */
  public PairStatus waitForStatus(String description, Predicate<PairStatus> condition)
      throws IOException, InterruptedException {
    return waitForStatus(session, description, condition);
  }

  /** Returns the first status from {@code source} that meets {@code condition}. */
  public PairStatus waitForStatus(
      PairSession source, String description, Predicate<PairStatus> condition)
      throws IOException, InterruptedException {
    logEvent("waiting until " + description);
    long startNanos = System.nanoTime();
    while (true) {
      PairStatus status = source.getStatus();
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "timeout=%s passed before %s: %s".formatted(TIMEOUT, description, status));
      }
      Thread.sleep(STATUS_INTERVAL);
    }
  }

  /** Waits until every server of the pair has caught up, and a switchover could start. */
  public PairStatus waitUntilHealthy() throws IOException, InterruptedException {
    return waitForStatus("the pair was healthy", ProcessDeployment::isHealthy);
  }

  private static boolean isHealthy(PairStatus status) {
    return status.writable() && isReadyForSwitchover(status);
  }

  public static boolean isReadyForSwitchover(PairStatus status) {
    return status.transition() == null
        && status.switchoverBlockers().isEmpty()
        && status.clusters().values().stream()
            .flatMap(cluster -> cluster.servers().stream())
            .allMatch(server -> server.ready() && server.roleStoreConnected());
  }

  /** Throws {@link AssertionError} if a process other than {@code endedNames} has exited. */
  public void requireRunningExcept(Collection<String> endedNames) throws IOException {
    for (ProcessStatus process : getProcesses().list()) {
      if (!process.running() && !endedNames.contains(process.name())) {
        throw new AssertionError(
            "process=%s has exited; see %s".formatted(process.name(), process.logFile()));
      }
    }
  }

  /** Ends all workloads and kills all processes. The directory stays. */
  @Override
  public void close() {
    closeAll(resources);
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    var failure = new IllegalStateException("cannot close the deployment");
    for (AutoCloseable resource; (resource = resources.poll()) != null; ) {
      try {
        resource.close();
      } catch (Exception exception) {
        failure.addSuppressed(exception);
      }
    }
    if (failure.getSuppressed().length > 0) {
      throw failure;
    }
  }
}
