package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.Polling;
import io.batondb.cli.certs.CertificateAuthority;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Address;
import io.batondb.protocol.Permission;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.config.ServerConfig;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.Grant;
import io.batondb.transport.security.Identity;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A local deployment with TLS, and the certificates that the tests issue for it. */
final class TlsDeployment implements AutoCloseable {
  static final String TABLE_OPTIONS = "--columns id:text --partition-key id";

  final LocalDeployment local;
  final CommandRunner commands;
  private final PortRange ports = PortRange.reserve();

  TlsDeployment(Path directory) throws IOException, InterruptedException {
    local =
        LocalDeployment.up(
            directory,
            LocalSettings.DEFAULT
                .withTls(true)
                .withServerCount(2)
                .withPartitionCount(2)
                .withRoundTripTime(Duration.ofMillis(10))
                .withBasePort(ports.getBasePort()));
    commands = new CommandRunner(directory);
  }

  Path getTlsDirectory(String name) {
    return local.getAuthorityDirectory().resolve(name);
  }

  /** Runs {@code certs issue} and returns the TLS directory. */
  Path issueCertificate(String name, String options) {
    commands.expectSuccess(
        "certs issue %s %s --dir %s".formatted(name, options, local.getAuthorityDirectory()));
    return getTlsDirectory(name);
  }

  Path issueCertificate(Identity identity, Instant expiry) throws IOException {
    return CertificateAuthority.open(local.getAuthorityDirectory())
        .issueCertificate(identity, expiry);
  }

  /** Returns a TLS directory with only {@code permission} in the pair. */
  Path issueCertificate(Permission permission) {
    return issueCertificate(
        "only-" + permission,
        "--grant local:"
            + permission
            + (permission == Permission.SERVER ? " --host localhost" : ""));
  }

  /**
   * Returns a certificate of another authority with every permission. Its directory trusts the
   * deployment.
   */
  Path issueForeignCertificate(Path authorityDirectory) throws IOException {
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    Path directory =
        CertificateAuthority.create(authorityDirectory, expiry)
            .issueCertificate(createPrivilegedIdentity("foreign"), expiry);
    Files.copy(
        local.getAuthorityDirectory().resolve(Credential.AUTHORITY_FILE),
        directory.resolve(Credential.AUTHORITY_FILE),
        StandardCopyOption.REPLACE_EXISTING);
    return directory;
  }

  static Identity createPrivilegedIdentity(String name) {
    return new Identity(
        name,
        List.of(new Grant("local", Permission.SERVER), new Grant("local", Permission.ROLE_STORE)),
        List.of("localhost"));
  }

  /** Returns a probe that presents {@code credential}, or no certificate if it is null. */
  TlsProbe createProbe(Credential credential) throws Exception {
    return TlsProbe.create(TlsDirectory.open(getTlsDirectory("operator")), credential);
  }

  ClientConfig createClientConfig(Path tlsDirectory) {
    return local.getClientConfig(Site.EAST).withTlsDirectory(tlsDirectory);
  }

  ServerConfig readServerConfig(String name) {
    return ConfigFiles.read(
        local.getDirectory().resolve(name).resolve("config.yaml"), ServerConfig.class);
  }

  List<RoleStoreConfig.Member> readMembers() {
    return ConfigFiles.read(
            local.getDirectory().resolve("east-store/config.yaml"), RoleStoreConfig.class)
        .members();
  }

  /** Returns the quorum address of the role store's leader, the only member that listens on it. */
  String findQuorumAddress() throws IOException, InterruptedException {
    var found = new ArrayList<String>();
    waitUntil(
        "a member leads",
        () -> {
          readMembers().stream()
              .map(RoleStoreConfig.Member::quorumAddress)
              .filter(TlsDeployment::isListening)
              .forEach(found::add);
          return !found.isEmpty();
        });
    return found.getFirst();
  }

  private static boolean isListening(String address) {
    try (var socket = new Socket()) {
      socket.connect(Address.parse("address", address).resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  static void waitUntil(String description, Polling.Condition condition)
      throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(CommandRunner.TIMEOUT, condition)).as(description).isTrue();
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      local.close();
    }
  }
}
