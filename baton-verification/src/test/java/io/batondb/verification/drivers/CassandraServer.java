package io.batondb.verification.drivers;

import io.batondb.cli.Polling;
import io.batondb.verification.process.PortRange;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One Cassandra node on loopback, without JMX. It needs its jars in {@code
 * $BATON_DRIVERS/cassandra}, and {@code JAVA17_HOME}.
 */
final class CassandraServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.io",
          "java.lang",
          "java.lang.reflect",
          "java.nio",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "jdk.internal.misc",
          "jdk.internal.ref",
          "sun.nio.ch");

  private final PortRange ports = PortRange.reserve();
  private final Path logFile;
  private final Process process;

  /** Starts the process, and does not wait for it. */
  CassandraServer(Path directory) throws IOException {
    Files.createDirectories(directory.resolve("triggers"));
    Files.writeString(
        directory.resolve("cassandra.yaml"),
        """
        cluster_name: reference
        partitioner: org.apache.cassandra.dht.Murmur3Partitioner
        num_tokens: 1
        endpoint_snitch: SimpleSnitch
        seed_provider:
          - class_name: org.apache.cassandra.locator.SimpleSeedProvider
            parameters: [{seeds: "127.0.0.1:%1$d"}]
        listen_address: 127.0.0.1
        rpc_address: 127.0.0.1
        storage_port: %1$d
        native_transport_port: %2$d
        storage_compatibility_mode: NONE
        crypto_provider: [{class_name: org.apache.cassandra.security.JREProvider}]
        commitlog_sync: periodic
        commitlog_sync_period: 10s
        auto_snapshot: false
        read_request_timeout: 50s
        range_request_timeout: 50s
        write_request_timeout: 50s
        cas_contention_timeout: 50s
        request_timeout: 50s
        native_transport_timeout: 50s
        """
            .formatted(ports.getBasePort() + 1, getNativePort()));
    Files.writeString(
        directory.resolve("logback.xml"),
        """
        <configuration>
          <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
            <encoder><pattern>%level %logger{0} %msg%n</pattern></encoder>
          </appender>
          <root level="INFO"><appender-ref ref="console"/></root>
        </configuration>
        """);
    logFile = directory.resolve("cassandra.log");
    process =
        new ProcessBuilder(createCommand(directory))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  private static List<String> createCommand(Path directory) throws IOException {
    Path libraries = getDirectory("BATON_DRIVERS").resolve("cassandra");
    var command =
        new ArrayList<>(List.of(getDirectory("JAVA17_HOME").resolve("bin/java").toString()));
    OPENED_PACKAGES.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    try (DirectoryStream<Path> agents = Files.newDirectoryStream(libraries, "jamm-*.jar")) {
      agents.forEach(agent -> command.add("-javaagent:" + agent));
    }
    command.addAll(
        List.of(
            "-Xmx1g",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Duser.timezone=UTC",
            "-Dcassandra-foreground=yes",
            "-Dcassandra.storagedir=" + directory,
            "-Dcassandra.skip_wait_for_gossip_to_settle=0",
            "-Dcassandra.ring_delay_ms=0",
            "-Dcassandra.unsafesystem=true",
            "-Dcassandra.test.flush_local_schema_changes=false",
            "-cp",
            directory + File.pathSeparator + libraries.resolve("*"),
            "org.apache.cassandra.service.CassandraDaemon"));
    return command;
  }

  private static Path getDirectory(String variable) {
    return Path.of(Objects.requireNonNull(System.getenv(variable), variable + " is not set"));
  }

  private int getNativePort() {
    return ports.getBasePort() + 2;
  }

  /** Waits until the node has started, and connects to it. */
  RawConnection openConnection() throws IOException, InterruptedException {
    Polling.waitUntil(START_TIMEOUT, () -> !process.isAlive() || hasStarted());
    if (!hasStarted()) {
      throw new AssertionError("Cassandra has not started:\n" + Files.readString(logFile));
    }
    var socket = new Socket(InetAddress.getLoopbackAddress(), getNativePort());
    socket.setSoTimeout((int) CqlPair.TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    return new RawConnection(socket).sendStartup();
  }

  private boolean hasStarted() throws IOException {
    return Files.readString(logFile).contains("Startup complete");
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
