package io.batondb.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.main.Main;
import io.batondb.client.BatonClient;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Permission;
import io.batondb.transport.TransportSecurity;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.Grant;
import io.batondb.transport.security.Identity;
import io.batondb.transport.security.TlsDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CertsCommandTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path temporaryDirectory;
  private Path directory;

  @BeforeEach
  void createAuthority() {
    directory = temporaryDirectory.resolve("certs");
    assertThat(runCerts("init")).isEqualTo(ExitStatus.OK);
  }

  private int runCerts(String commandLine) {
    return runCommand("certs " + commandLine + " --dir " + directory);
  }

  private int runCommand(String commandLine) {
    var writer = new PrintWriter(output, true);
    return Main.execute(writer, writer, commandLine.split(" "));
  }

  @Test
  void certificateHoldsItsGrantsAndHostsAndKeysArePrivate() throws IOException {
    assertThat(
            runCerts(
                "issue a --grant third:server --grant orders:load,read --host db.example,::1,10.0.0.1"))
        .isEqualTo(ExitStatus.OK);
    Identity identity = Credential.read(directory.resolve("a")).getIdentity();
    assertThat(identity.hosts()).containsExactly("db.example", "0:0:0:0:0:0:0:1", "10.0.0.1");
    assertThat(identity.toCaller("orders"))
        .isEqualTo(new Caller("a", Set.of(Permission.LOAD, Permission.READ)));
    assertThat(identity.toCaller("other").hasPermission(Permission.MONITOR)).isFalse();
    for (String path : List.of("", "ca.key", "a", "a/tls.key")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(path))))
          .as(path)
          .endsWith("------");
    }
  }

  @Test
  void authorityIsNeverReplaced() throws IOException {
    String key = Files.readString(directory.resolve("ca.key"));
    assertThat(runCerts("init")).isEqualTo(ExitStatus.FAILED);
    assertThat(directory.resolve("ca.key")).hasContent(key);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a --grant read                                    | grant=read must be PAIR:PERMISSION
          a --grant orders:root                             | grant=orders:root must be
          a --grant orders:server                           | --host is required
          a --grant orders:read --host localhost            | and only for those
          a --grant orders:server --host localhost:7000     | without a port
          a --grant b:server --grant c:server --host localhost | at most one pair
          ../a --grant orders:read                          | invalid certificate name
          """)
  void wrongUsageNamesTheCause(String arguments, String expectedMessage) {
    assertThat(runCerts("issue " + arguments)).isEqualTo(ExitStatus.WRONG_USAGE);
    assertThat(output.toString()).contains(expectedMessage);
  }

  @Test
  void unusableDirectoryNamesTheCause() throws IOException {
    var identity = new Identity("a", List.of(new Grant("orders", Permission.READ)), List.of());
    Path expired =
        CertificateAuthority.open(directory)
            .issueCertificate(identity, Instant.now().minusSeconds(60));
    assertThatThrownBy(() -> TlsDirectory.open(expired)).hasMessageContaining("expired at");
    Files.copy(
        directory.resolve("ca.key"),
        expired.resolve("tls.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> TlsDirectory.open(expired)).hasMessageContaining("is not the key of");
    Files.writeString(expired.resolve("tls.key"), "text");
    assertThatThrownBy(() -> TlsDirectory.open(expired)).hasMessageContaining("PKCS #8");
    assertThatThrownBy(() -> TlsDirectory.open(directory.resolve("missing")))
        .hasMessageContaining("missing/tls.crt");
  }

  @Test
  void newGrantsAreReportedOnlyOnceTheListenersHaveTheCredential() {
    runCerts("issue a --grant orders:read");
    TlsDirectory tls = TlsDirectory.open(directory.resolve("a"));
    var grantCounts = new CopyOnWriteArrayList<Integer>();
    tls.addListener(() -> grantCounts.add(tls.getGrants().size()));

    runCerts("issue a --grant orders:read,write");
    tls.reloadIfChanged();

    assertThat(grantCounts).first().isEqualTo(1);
    assertThat(tls.getGrants()).hasSize(2);
  }

  @Test
  void reloadTakesOnlyACompleteCredentialOfTheSamePair() throws IOException {
    runCerts("issue a --grant orders:server --host localhost --valid-for 1d");
    var security = TransportSecurity.create(directory.resolve("a"), false);
    Instant firstExpiry = security.getCertificateExpiry();

    Files.writeString(directory.resolve("a/tls.crt"), "incomplete");
    security.getTlsDirectory().reloadIfChanged();
    runCerts("issue a --grant other:server --host localhost --valid-for 5d");
    security.getTlsDirectory().reloadIfChanged();
    assertThat(security.getCertificateExpiry()).isEqualTo(firstExpiry);

    runCerts("issue a --grant orders:server --host localhost --valid-for 5d");
    security.getTlsDirectory().reloadIfChanged();
    assertThat(security.getCertificateExpiry()).isAfter(firstExpiry.plus(Duration.ofDays(3)));
  }

  @ParameterizedTest
  @CsvSource({
    "db.example, orders:role-store, 'db.example', true",
    "DB.example, orders:role-store, 'db.example,new.example', true",
    "::1, orders:role-store, ::1, true",
    "0.0.0.0, orders:role-store, proxy.example, true",
    "db.example, orders:role-store, proxy.example, false",
    "::1, orders:role-store, db.example, false",
    "0.0.0.0, orders:role-store, other.example, false",
    "db.example, other:role-store, db.example, false"
  })
  void reloadRequiresTheHostAndTheGrantInUse(
      String ownHost, String grant, String hosts, boolean expectedReload) {
    runCerts("issue a --grant orders:role-store --host db.example,proxy.example,::1");
    var tls = TlsDirectory.open(directory.resolve("a"));
    tls.addOwnHost(ownHost);
    Credential first = tls.getCredential();

    assertThat(runCerts("issue a --grant %s --host %s".formatted(grant, hosts)))
        .isEqualTo(ExitStatus.OK);
    tls.reloadIfChanged();

    assertThat(!tls.getCredential().equals(first)).isEqualTo(expectedReload);
  }

  @Test
  void reloadWaitsUntilTheAuthorityOfTheNewCertificateIsTrusted() throws IOException {
    runCerts("issue a --grant orders:read");
    Path holder = directory.resolve("a");
    var tls = TlsDirectory.open(holder);
    Credential first = tls.getCredential();
    directory = temporaryDirectory.resolve("other");
    runCerts("init");
    runCerts("issue a --grant orders:read");

    Path foreign = directory.resolve("a");
    Path original = temporaryDirectory.resolve("certs-copy");
    copyFiles(holder, Files.createDirectory(original), "tls.key", "tls.crt", "ca.crt");

    for (String name : List.of("tls.key", "tls.crt", "ca.crt")) {
      copyFiles(foreign, holder, name);
      tls.reloadIfChanged();
      assertThat(tls.getCredential()).as("after %s is copied", name).isEqualTo(first);
    }
    copyFiles(original, holder, "tls.key", "tls.crt");
    Files.writeString(
        holder.resolve("ca.crt"),
        Files.readString(original.resolve("ca.crt")) + Files.readString(foreign.resolve("ca.crt")));
    tls.reloadIfChanged();
    copyFiles(foreign, holder, "tls.key", "tls.crt", "ca.crt");
    tls.reloadIfChanged();

    assertThat(tls.getCredential()).isEqualTo(Credential.read(foreign));
  }

  private static void copyFiles(Path source, Path target, String... names) throws IOException {
    for (String name : names) {
      Files.copy(source.resolve(name), target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** The wildcard address is not a loopback address, and would still reach only this machine. */
  @Test
  void plaintextIsNotDialedOffLoopback() throws IOException, InterruptedException {
    Path config = Files.writeString(directory.resolve("client.yaml"), "seeds: ['0.0.0.0:20999']");
    assertThat(runCommand("status --config " + config)).isEqualTo(ExitStatus.FAILED);
    assertThat(output.toString())
        .contains("seed=0.0.0.0:20999 is not a loopback address", "--insecure");
    try (BatonClient client =
        BatonClient.builder().seeds("0.0.0.0:20999").timeout(Duration.ofMillis(200)).build()) {
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () ->
                      catchThrowable(client::getStatus)
                          .getMessage()
                          .contains("is not a loopback address")))
          .isTrue();
    }
  }
}
