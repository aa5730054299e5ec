package io.batondb.cli.local;

import io.batondb.cli.proxy.NetworkConditions;
import io.batondb.cli.proxy.ProxyProcess;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.server.command.StartException;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.ListenAddresses;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.main.NodeClassPath;
import io.batondb.server.main.NodeJvmOptions;
import io.batondb.server.main.NodeMain;
import io.batondb.server.rolestore.RoleStoreMember;
import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local deployment. Its state is in its directory, so any command can control it.
 */
final class LocalProcess {
  private static final int PROBE_TIMEOUT_MILLIS = 1000;
  private static final List<Path> SETSID_PATHS =
      List.of(Path.of("/usr/bin/setsid"), Path.of("/bin/setsid"));

  private final ProcessPlan plan;
  private final Path directory;
  private final Path configFile;
  private final Path logFile;
  private final Path pidFile;
  private final Path linkSettingsFile;
  private volatile long launchLogOffset;

  LocalProcess(Path deploymentDirectory, ProcessPlan plan) {
    this.plan = plan;
    directory = deploymentDirectory.resolve(plan.name());
    configFile = directory.resolve(plan.kind() == ProcessKind.LINK ? "config.json" : "config.yaml");
    logFile = directory.resolve("output.log");
    pidFile = directory.resolve("pid.json");
    linkSettingsFile = directory.resolve(Layout.DATA_DIRECTORY).resolve("settings.json");
  }

  String getName() {
    return plan.name();
  }

  ProcessKind getKind() {
    return plan.kind();
  }

  Path getDirectory() {
    return directory;
  }

  void createFiles(Duration roundTripTime) throws IOException {
    Files.createDirectories(directory.resolve(Layout.DATA_DIRECTORY));
    if (plan.kind() == ProcessKind.LINK) {
      LocalFiles.writeJson(configFile, plan.config());
      LocalFiles.writeJson(
          linkSettingsFile,
          new NetworkConditions(roundTripTime, NetworkConditions.UNLIMITED, false));
    } else {
      ConfigFiles.write(configFile, plan.config());
    }
    if (plan.kind() == ProcessKind.ROLE_STORE) {
      RoleStoreMember.initializeDirectory(ConfigFiles.read(configFile, RoleStoreConfig.class));
    }
  }

  void requireFreePorts() throws IOException {
    var addresses = new ArrayList<Address>();
    plan.ports().forEach(port -> addresses.add(new Address(Layout.HOST, port)));
    if (plan.config() instanceof ServerConfig server && server.cqlAddress() != null) {
      addresses.add(Address.parse("cqlAddress", server.cqlAddress()));
    }
    for (Address address : addresses) {
      try {
        ListenAddresses.requireBindable(address);
      } catch (BindException exception) {
        throw new IOException(
            "%s cannot listen on port %d: %s; stop the process that uses it, or create the deployment with another --base-port"
                .formatted(getName(), address.port(), exception.getMessage()),
            exception);
      }
    }
  }

  /**
   * Starts the process with this JVM's JDK.
   *
   * @param detached whether to start it in its own session, out of reach of the terminal's signals
   */
  void launch(List<String> jvmOptions, boolean detached) throws IOException {
    var command = new ArrayList<String>();
    if (detached) {
      SETSID_PATHS.stream()
          .filter(Files::isExecutable)
          .limit(1)
          .forEach(path -> command.add(path.toString()));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            plan.kind() == ProcessKind.LINK
                ? NodeClassPath.formatWithTools()
                : NodeClassPath.formatWithoutTools()));
    command.addAll(jvmOptions);
    command.addAll(
        plan.kind() == ProcessKind.LINK
            ? List.of(
                ProxyProcess.class.getName(), configFile.toString(), linkSettingsFile.toString())
            : List.of(
                NodeMain.class.getName(),
                plan.kind().toString(),
                "--config",
                configFile.toString()));
    launchLogOffset = logFile.toFile().length();
    var builder = new ProcessBuilder(command);
    NodeJvmOptions.DEFAULT_ENVIRONMENT.forEach(builder.environment()::putIfAbsent);
    Process process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    try {
      process.getOutputStream().close();
      if (!detached) {
        ProcessWatchdog.killOnExit(process);
      }
      LocalFiles.writeJson(
          pidFile,
          ProcessIdentity.find(process.pid()).orElse(new ProcessIdentity(process.pid(), "exited")));
    } catch (IOException exception) {
      process.destroyForcibly();
      throw exception;
    }
  }

  Optional<ProcessIdentity> findRunning() throws IOException {
    return Files.exists(pidFile)
        ? Optional.of(LocalFiles.readJson(pidFile, ProcessIdentity.class))
            .filter(ProcessIdentity::isAlive)
        : Optional.empty();
  }

  boolean isRunning() throws IOException {
    return findRunning().isPresent();
  }

  /** Throws an exception with the end of the log if the process has exited. */
  void requireRunning() throws IOException {
    if (!isRunning()) {
      throw new StartException(
          "%s has exited; see %s".formatted(getName(), logFile),
          LocalFiles.readTail(logFile, launchLogOffset));
    }
  }

  /** A server binds its CQL port, if it has one, before its HTTP port. */
  boolean isListening() {
    return plan.ports().stream()
        .limit(plan.kind() == ProcessKind.SERVER ? plan.ports().size() : 1)
        .allMatch(LocalProcess::acceptsConnections);
  }

  private static boolean acceptsConnections(int port) {
    try (var socket = new Socket()) {
      socket.connect(new Address(Layout.HOST, port).resolve(), PROBE_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Sends {@code signal} if the process is running. */
  void sendSignal(String signal) throws IOException, InterruptedException {
    Optional<ProcessIdentity> identity = findRunning();
    if (identity.isPresent()) {
      identity.get().sendSignal(signal);
    }
  }

  NetworkConditions readLink() throws IOException {
    return LocalFiles.readJson(linkSettingsFile, NetworkConditions.class);
  }

  /** Changes a link's settings. A link that is not running applies them when it starts. */
  NetworkConditions updateLink(UnaryOperator<NetworkConditions> change) throws IOException {
    NetworkConditions settings = change.apply(readLink());
    LocalFiles.writeJson(linkSettingsFile, settings);
    if (isRunning()) {
      ProxyProcess.reloadSettings(plan.ports().getFirst());
    }
    return settings;
  }

  /** Reads the file, because an earlier release may have written it without this address. */
  private @Nullable String findCqlAddress() {
    try {
      return plan.kind() == ProcessKind.SERVER
          ? ConfigFiles.read(configFile, ServerConfig.class).cqlAddress()
          : null;
    } catch (BatonException _) {
      // The server reports an unusable file when it starts.
      return null;
    }
  }

  ProcessStatus getStatus() throws IOException {
    Optional<ProcessIdentity> identity = findRunning();
    String address =
        switch (plan.config()) {
          case ServerConfig server -> server.address();
          case RoleStoreConfig member -> member.getSelf().clientAddress();
          default -> null;
        };
    return new ProcessStatus(
        getName(),
        plan.site(),
        plan.kind(),
        identity.map(ProcessIdentity::pid).orElse(null),
        identity.isPresent(),
        identity.filter(ProcessIdentity::isPaused).isPresent(),
        address,
        plan.config() instanceof ServerConfig server
            ? PairConfig.formatHttpUrl(server.httpAddress(), server.tlsDirectory() != null)
            : null,
        findCqlAddress(),
        directory.resolve(Layout.DATA_DIRECTORY).toString(),
        logFile.toString(),
        Files.exists(linkSettingsFile) ? readLink() : null);
  }
}
