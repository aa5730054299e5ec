package io.batondb.cli.local;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.proxy.NetworkConditions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pair, a third cluster and the links between their sites, as processes on 127.0.0.1.
 * Thread-safe. All state is in one directory, so several commands can control the same deployment.
 *
 * <p>The processes are the servers {@code east-1}, {@code west-1}, {@code third-1} and so on; the
 * members of the pair's role store {@code east-store}, {@code west-store} and {@code third-store};
 * the third cluster's role store {@code third-own-store}; and {@code link-east-west}, {@code
 * link-east-third} and {@code link-west-third}.
 */
public final class LocalDeployment implements AutoCloseable {
  static final String SETTINGS_FILE = "deployment.json";

  private final Path directory;
  private final LocalSettings settings;
  private final boolean detached;
  private final Layout layout;
  private final ProcessGroup processes;

  private LocalDeployment(Path directory, LocalSettings settings, boolean detached) {
    this.directory = directory.toAbsolutePath().normalize();
    this.settings = settings;
    this.detached = detached;
    layout = new Layout(settings);
    processes =
        new ProcessGroup(
            layout.getProcesses().stream()
                .map(plan -> new LocalProcess(this.directory, plan))
                .toList());
  }

  /**
   * Creates the deployment unless {@code directory} holds it, starts the processes that are not
   * running, and returns when the pair and the third cluster are writable. A failure leaves none of
   * those processes running. They are killed when this JVM ends, even by SIGKILL.
   */
  public static LocalDeployment up(Path directory, LocalSettings settings)
      throws IOException, InterruptedException {
    return new LocalDeployment(directory, settings, false).runStartup();
  }

  /** Like {@link #up}, for processes that outlive this JVM and its terminal. */
  public static LocalDeployment upDetached(Path directory, LocalSettings settings)
      throws IOException, InterruptedException {
    return new LocalDeployment(directory, settings, true).runStartup();
  }

  /**
   * Returns the deployment in {@code directory}, running or not. Processes that it starts are
   * detached.
   */
  public static LocalDeployment open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(SETTINGS_FILE))) {
      throw BatonException.invalid(
          "%s holds no local deployment; run 'baton local up', or pass --dir", directory);
    }
    return new LocalDeployment(
        directory,
        LocalFiles.readJson(directory.resolve(SETTINGS_FILE), LocalSettings.class),
        true);
  }

  private LocalDeployment runStartup() throws IOException, InterruptedException {
    Files.createDirectories(directory);
    return DirectoryLock.runLocked(
        directory,
        () -> {
          new Startup(this).run(detached);
          return this;
        });
  }

  /**
   * Stops every process gracefully, keeps the data, and returns the names of those that were
   * running.
   */
  public List<String> down() throws IOException, InterruptedException {
    return DirectoryLock.runLocked(
        directory,
        () -> {
          ProcessGroup running = processes.selectRunning(true);
          running.select(process -> process.getKind() == ProcessKind.SERVER).stop();
          running.stop();
          return running.getNames();
        });
  }

  /** Kills every process, which is quicker than {@link #down} and loses no acknowledged write. */
  @Override
  public void close() throws IOException {
    processes.killUninterruptibly();
  }

  public List<ProcessStatus> list() throws IOException {
    var statuses = new ArrayList<ProcessStatus>();
    for (LocalProcess process : processes.processes()) {
      statuses.add(process.getStatus());
    }
    return statuses;
  }

  public ProcessStatus getProcess(String name) throws IOException {
    return findProcess(name).getStatus();
  }

  /**
   * Starts those of {@code names} that are not running, and returns when they listen. They may
   * still be catching up.
   */
  public void start(String... names) throws IOException, InterruptedException {
    ProcessGroup selected = selectProcesses(names);
    DirectoryLock.runLocked(
            directory,
            () -> {
              ProcessGroup stopped = selected.selectRunning(false);
              stopped.requireFreePorts();
              stopped.launch(settings, detached);
              return stopped;
            })
        .waitUntilListening();
  }

  /** Sends SIGTERM, and returns when the processes have exited. */
  public void stop(String... names) throws IOException, InterruptedException {
    selectProcesses(names).stop();
  }

  /** Sends SIGKILL, and returns when the processes have exited. */
  public void kill(String... names) throws IOException, InterruptedException {
    selectProcesses(names).kill();
  }

  /** Sends SIGSTOP. */
  public void pause(String... names) throws IOException, InterruptedException {
    selectProcesses(names).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume(String... names) throws IOException, InterruptedException {
    selectProcesses(names).sendSignal("CONT");
  }

  public NetworkConditions getLink(Site first, Site second) throws IOException {
    return findProcess(Layout.getLinkName(first, second)).readLink();
  }

  /**
   * Changes the link between two sites, as in {@code link -> link.withCut(true)}, and returns the
   * settings once they apply.
   */
  public NetworkConditions setLink(Site first, Site second, UnaryOperator<NetworkConditions> change)
      throws IOException, InterruptedException {
    LocalProcess link = findProcess(Layout.getLinkName(first, second));
    return DirectoryLock.runLocked(directory, () -> link.updateLink(change));
  }

  /**
   * Returns the configuration of a client of the pair that runs in {@code site}, and reaches other
   * sites through the links.
   */
  public ClientConfig getClientConfig(Site site) {
    return layout.createClientConfig(site).withTlsDirectory(findOperatorTlsDirectory());
  }

  /**
   * Returns the file of a client in no site, which reaches every server directly, whatever links
   * are cut.
   */
  public Path getDirectClientConfigFile() {
    return directory.resolve("client.yaml");
  }

  /** Returns the file with {@link #getClientConfig} for east or west. */
  public Path getClientConfigFile(Site site) {
    return directory.resolve(
        switch (site) {
          case EAST -> "client-east.yaml";
          case WEST -> "client-west.yaml";
          case THIRD ->
              throw BatonException.invalid(
                  "site=%s has no configuration file for a client of the pair", site);
        });
  }

  /** Returns the configuration of a client of the third cluster, in that site. */
  public ClientConfig getThirdClientConfig() {
    return layout.createThirdClientConfig().withTlsDirectory(findOperatorTlsDirectory());
  }

  public Path getThirdClientConfigFile() {
    return directory.resolve("third.yaml");
  }

  /** Returns the directory of the authority, which exists only with TLS. */
  public Path getAuthorityDirectory() {
    return directory.resolve(LocalCertificates.DIRECTORY);
  }

  @Nullable Path findOperatorTlsDirectory() {
    return settings.tls() ? getAuthorityDirectory().resolve(LocalCertificates.OPERATOR) : null;
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalSettings getSettings() {
    return settings;
  }

  Layout getLayout() {
    return layout;
  }

  ProcessGroup getProcesses() {
    return processes;
  }

  ProcessGroup selectProcesses(String... names) {
    return new ProcessGroup(Stream.of(names).distinct().map(this::findProcess).toList());
  }

  private LocalProcess findProcess(String name) {
    return processes.processes().stream()
        .filter(process -> process.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            BatonException.invalid(
                "unknown process %s; expected one of %s",
                Diagnostics.describeValue(name), processes.getNames()));
  }
}
