package io.batondb.cli.local;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.Durations;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.ShutdownInterrupt;
import io.batondb.cli.proxy.NetworkConditions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.server.config.PairConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a deployment up: creates it if it is new, starts the processes that are not running, and
 * waits until it is writable.
 */
final class Startup {
  private static final Logger LOGGER = LoggerFactory.getLogger(Startup.class);

  /**
   * Exists until the role stores hold both clusters. A deployment with this file has no data, and
   * is created again.
   */
  private static final String INCOMPLETE_FILE = "incomplete";

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(15);

  private final LocalDeployment deployment;
  private final Path directory;
  private final LocalSettings settings;
  private final Layout layout;
  private final ProcessGroup allProcesses;
  private String lastProblem = "";

  Startup(LocalDeployment deployment) {
    this.deployment = deployment;
    directory = deployment.getDirectory();
    settings = deployment.getSettings();
    layout = deployment.getLayout();
    allProcesses = deployment.getProcesses();
  }

  static boolean isCreated(Path directory) {
    return Files.exists(directory.resolve(LocalDeployment.SETTINGS_FILE))
        && !Files.exists(directory.resolve(INCOMPLETE_FILE));
  }

  /**
   * Needs the directory's lock. After a failure or an interrupt, no process that it has started is
   * running.
   */
  void run(boolean detached) throws IOException, InterruptedException {
    boolean created = isCreated(directory);
    if (!created) {
      deleteIncompleteDeployment();
      createFiles();
    }
    ProcessGroup stopped = allProcesses.selectRunning(false);
    if (created) {
      prepareRestart(stopped);
    }
    try (var _ = new ShutdownInterrupt()) {
      startProcesses(stopped, created, detached);
    }
  }

  private void startProcesses(ProcessGroup stopped, boolean created, boolean detached)
      throws IOException, InterruptedException {
    try {
      stopped.launch(settings, detached);
      stopped.waitUntilListening();
      if (!created) {
        createClusters();
      }
      writeClientConfigs();
      waitUntilWritable(deployment.getClientConfig(Site.EAST), true);
      waitUntilWritable(deployment.getThirdClientConfig(), false);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      try {
        stopped.killUninterruptibly();
      } catch (IOException killFailure) {
        exception.addSuppressed(killFailure);
      }
      throw exception;
    }
  }

  private void deleteIncompleteDeployment() throws IOException, InterruptedException {
    if (Files.exists(directory.resolve(LocalDeployment.SETTINGS_FILE))) {
      ProcessGroup previous = LocalDeployment.open(directory).getProcesses();
      previous.kill();
      for (LocalProcess process : previous.processes()) {
        FileTrees.deleteTree(process.getDirectory());
      }
      if (LocalDeployment.open(directory).getSettings().tls()) {
        FileTrees.deleteTree(deployment.getAuthorityDirectory());
      }
      Files.delete(directory.resolve(LocalDeployment.SETTINGS_FILE));
    }
  }

  private void createFiles() throws IOException {
    allProcesses.processes().forEach(process -> requireAbsent(process.getDirectory()));
    if (settings.tls()) {
      requireAbsent(deployment.getAuthorityDirectory());
    }
    allProcesses.requireFreePorts();
    Files.writeString(directory.resolve(INCOMPLETE_FILE), "");
    LocalFiles.writeJson(directory.resolve(LocalDeployment.SETTINGS_FILE), settings);
    for (LocalProcess process : allProcesses.processes()) {
      process.createFiles(settings.roundTripTime());
    }
    if (settings.tls()) {
      LocalCertificates.createCertificates(deployment.getAuthorityDirectory(), layout);
    }
  }

  private void requireAbsent(Path path) {
    if (Files.exists(path)) {
      throw BatonException.invalid(
          "%s exists, but %s has no %s; use another --dir",
          path, directory, LocalDeployment.SETTINGS_FILE);
    }
  }

  private void prepareRestart(ProcessGroup stopped) throws IOException {
    LocalSettings stored = LocalDeployment.open(directory).getSettings();
    if (!stored.hasSameLayout(settings)) {
      throw BatonException.invalid(
          "%s was created with %s, which cannot change to %s; use another --dir",
          directory, stored.describeLayout(), settings.describeLayout());
    }
    stopped.requireFreePorts();
    LocalFiles.writeJson(directory.resolve(LocalDeployment.SETTINGS_FILE), settings);
    for (LocalProcess process : stopped.processes()) {
      if (process.getKind() == ProcessKind.LINK) {
        process.updateLink(_ ->
            new NetworkConditions(settings.roundTripTime(), NetworkConditions.UNLIMITED, false));
      }
    }
  }

  private void createClusters() throws IOException, InterruptedException {
    CompletableFuture<String> pairId =
        CompletableFuture.supplyAsync(
            () ->
                createCluster(
                    layout.createPairConfig(deployment.findOperatorTlsDirectory()), () -> null),
            Thread::startVirtualThread);
    CompletableFuture<?> creation =
        CompletableFuture.allOf(
            pairId,
            CompletableFuture.runAsync(
                () ->
                    createCluster(
                        layout.createThirdConfig(deployment.findOperatorTlsDirectory()),
                        () ->
                            new InboundLink(
                                "to-pair",
                                pairId.join(),
                                deployment.getClientConfig(Site.THIRD).seeds())),
                Thread::startVirtualThread));
    Polling.waitUntil(
        ProcessGroup.START_TIMEOUT,
        () -> {
          allProcesses.requireRunning();
          return creation.isDone();
        });
    PairSession.await(creation);
    Files.delete(directory.resolve(INCOMPLETE_FILE));
    FileTrees.syncPath(directory);
  }

  /** Returns the new pairId. {@code getLink} returns null for a cluster without a link. */
  private static String createCluster(PairConfig config, Supplier<@Nullable InboundLink> getLink) {
    try (var admin = RoleStoreAdmin.connect(config, false, ProcessGroup.START_TIMEOUT)) {
      String pairId = admin.createPair(config, Objects.requireNonNull(config.partitionCount()));
      InboundLink link = getLink.get();
      if (link != null) {
        admin.createFirstLink(pairId, link);
      }
      return pairId;
    }
  }

  private void writeClientConfigs() {
    ClientConfig eastConfig = deployment.getClientConfig(Site.EAST);
    eastConfig.withAddressMap(Map.of()).write(deployment.getDirectClientConfigFile());
    eastConfig.write(deployment.getClientConfigFile(Site.EAST));
    deployment.getClientConfig(Site.WEST).write(deployment.getClientConfigFile(Site.WEST));
    deployment.getThirdClientConfig().write(deployment.getThirdClientConfigFile());
  }

  /** Also gives a pair's Standby some time to follow, so that a switchover can start at once. */
  private void waitUntilWritable(ClientConfig config, boolean hasStandby)
      throws IOException, InterruptedException {
    try (var session = new PairSession(config, STATUS_TIMEOUT)) {
      if (!Polling.waitUntil(
          ProcessGroup.START_TIMEOUT, () -> checkStatus(session, PairStatus::writable))) {
        throw new IOException(
            "the cluster at seeds=%s was not writable within %s: %s; the logs are %s/*/output.log"
                .formatted(
                    config.seeds(),
                    Durations.format(ProcessGroup.START_TIMEOUT),
                    lastProblem,
                    directory));
      }
      if (hasStandby
          && !Polling.waitUntil(
              STANDBY_TIMEOUT,
              () -> checkStatus(session, status -> status.switchoverBlockers().isEmpty()))) {
        LOGGER.warn("the pair is writable, but cannot switch over: {}", lastProblem);
      }
    }
  }

  private boolean checkStatus(PairSession session, Predicate<PairStatus> condition)
      throws IOException, InterruptedException {
    allProcesses.requireRunning();
    try {
      PairStatus status = session.getStatus();
      lastProblem = String.join("; ", status.switchoverBlockers());
      return condition.test(status);
    } catch (BatonException exception) {
      lastProblem = exception.getMessage();
      return false;
    }
  }
}
