package io.batondb.verification.drivers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Address;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.transport.security.TrustRule;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.PortRange;
import io.batondb.verification.process.ProcessDeployment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;

/** A deployment with TLS and one server in each site. East stays Active. */
final class CqlPair implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final String OPERATOR = "operator";
  static final String REPLICATION =
      " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";

  private final PortRange ports = PortRange.reserve();
  final LocalDeployment processes;

  CqlPair(Path directory) throws IOException, InterruptedException {
    processes =
        LocalDeployment.up(
            directory,
            ProcessDeployment.DEFAULT_SETTINGS
                .withTls(true)
                .withServerCount(1)
                .withPartitionCount(2)
                .withRoundTripTime(Duration.ofMillis(4))
                .withBasePort(ports.getBasePort()));
  }

  static ByteBuffer encodeText(String text) {
    return ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the name of a new certificate with {@code grant}. */
  String issueCertificate(String grant) {
    String name = grant.replaceAll("\\W", "-");
    CommandResult.execute(
            List.of(
                "certs",
                "issue",
                name,
                "--grant",
                grant,
                "--dir",
                processes.getAuthorityDirectory().toString()))
        .requireStatus(ExitStatus.OK);
    return name;
  }

  InetSocketAddress getAddress(String server) throws IOException {
    return Address.parse("cqlAddress", processes.getProcess(server).cqlAddress()).resolve();
  }

  private SSLContext createSslContext(String certificate) {
    return TlsDirectory.open(processes.getAuthorityDirectory().resolve(certificate))
        .createSslContext(TrustRule.ANY_CALLER);
  }

  /** Lets the server hold the statement for longer than a busy machine needs. */
  static <T extends Statement<T>> T extendTimeout(T statement) {
    return statement.setCustomPayload(Map.of("baton-timeout", encodeText("50s")));
  }

  static ResultSet execute(CqlSession session, String text) {
    return session.execute(extendTimeout(SimpleStatement.newInstance(text)));
  }

  /** The driver checks the server's address against its certificate. */
  CqlSession openSession(String server, String certificate) throws IOException {
    return CqlSession.builder()
        .addContactPoint(getAddress(server))
        .withLocalDatacenter("datacenter1")
        .withSslEngineFactory(
            new ProgrammaticSslEngineFactory(createSslContext(certificate), null, true))
        .withConfigLoader(
            DriverConfigLoader.programmaticBuilder()
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.METADATA_SCHEMA_REQUEST_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, Duration.ofMillis(10))
                .build())
        .build();
  }

  RawConnection openConnection(String server, String certificate) throws IOException {
    InetSocketAddress address = getAddress(server);
    Socket socket =
        createSslContext(certificate)
            .getSocketFactory()
            .createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    return new RawConnection(socket);
  }

  /** Splits {@code commandLine} at spaces, requires success, and returns the standard output. */
  String runCommand(String commandLine) {
    return runCommand(processes.getClientConfigFile(Site.EAST), commandLine);
  }

  String runCommand(Path configFile, String commandLine) {
    var arguments = new ArrayList<>(List.of(commandLine.split(" ", -1)));
    arguments.add("--config=" + configFile);
    CommandResult result = CommandResult.execute(arguments);
    result.requireStatus(ExitStatus.OK);
    return result.out();
  }

  void runLocalCommand(String commandLine) {
    var arguments = new ArrayList<>(List.of(("local " + commandLine).split(" ", -1)));
    arguments.add("--dir=" + processes.getDirectory());
    CommandResult.execute(arguments).requireStatus(ExitStatus.OK);
  }

  String fetchHttp(String server, String path) throws IOException, InterruptedException {
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(createSslContext(OPERATOR)).build()) {
      URI uri = URI.create(processes.getProcess(server).httpUrl() + path);
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  /** Returns the sample {@code series} of east-1. */
  double fetchMetric(String series) throws IOException, InterruptedException {
    String line =
        fetchHttp("east-1", "/metrics")
            .lines()
            .filter(text -> text.startsWith(series + " "))
            .findAny()
            .orElseThrow();
    return Double.parseDouble(line.substring(series.length()));
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      processes.close();
    }
  }
}
