package io.batondb.cli.certs;

import io.batondb.cli.Durations;
import io.batondb.cli.OutputOptions;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Permission;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.Grant;
import io.batondb.transport.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton certs}. */
@Command(
    name = "certs",
    description = "Creates the certificates for TLS; see docs/security.md.",
    synopsisSubcommandLabel = "COMMAND")
public final class CertsCommand {
  /** The {@code --dir} mixin. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The authority's directory. Default: certs.")
    Path path = Path.of("certs");
  }

  /** The options of {@code issue}. */
  static final class IssueOptions {
    @Parameters(paramLabel = "NAME", description = "The holder, and the name of its TLS directory.")
    String name = "";

    @Option(
        names = "--grant",
        required = true,
        paramLabel = "PAIR:PERMISSIONS",
        description =
            "As in orders:read,write. Permissions: monitor, read, write, load, admin, server, role-store. Repeatable.")
    List<String> grants = new ArrayList<>();

    @Option(
        names = "--host",
        split = ",",
        paramLabel = "HOST",
        description =
            "For a server or member: each DNS name and IP address under which it is reached.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--valid-for",
        paramLabel = "DURATION",
        converter = Durations.Positive.class,
        description = "Default: 365d.")
    Duration validity = Duration.ofDays(365);

    Identity parseIdentity() {
      var identity =
          new Identity(
              name, grants.stream().flatMap(CertsCommand::parseGrants).distinct().toList(), hosts);
      CertificateAuthority.validateIdentity(identity);
      return identity;
    }
  }

  /** The output of {@code issue} and {@code show}. */
  record Description(
      String name,
      String tlsDirectory,
      List<String> grants,
      List<String> hosts,
      String expiresAt) {}

  @Command(
      name = "init",
      description = "Creates the certificate authority. Keep its ca.key off the servers.")
  void createAuthority(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--valid-for",
              paramLabel = "DURATION",
              defaultValue = "3650d",
              converter = Durations.Positive.class,
              description = "Default: 3650d.")
          Duration validity,
      @Mixin OutputOptions output)
      throws IOException {
    CertificateAuthority.create(directory.path, Instant.now().plus(validity));
    output.printResult(
        Map.of("directory", directory.path.toString()),
        "Created an authority in " + directory.path);
  }

  @Command(name = "issue", description = "Creates or renews the TLS directory DIR/NAME.")
  void issueCertificate(
      @Mixin IssueOptions options, @Mixin DirectoryOption directory, @Mixin OutputOptions output)
      throws IOException {
    Identity identity = output.parseUsage(options::parseIdentity);
    showCertificate(
        CertificateAuthority.open(directory.path)
            .issueCertificate(identity, Instant.now().plus(options.validity)),
        output);
  }

  @Command(name = "show", description = "Prints the grants, hosts and expiry of a TLS directory.")
  void showCertificate(
      @Parameters(
              paramLabel = "TLS_DIRECTORY",
              description = "A directory that 'issue' has written.")
          Path path,
      @Mixin OutputOptions output) {
    Credential credential = Credential.read(path);
    Identity identity = credential.getIdentity();
    var description =
        new Description(
            identity.name(),
            path.toString(),
            identity.grants().stream().map(Grant::toString).toList(),
            identity.hosts(),
            credential.getExpiry().toString());
    output.printResult(
        description,
        "%s: grants %s, hosts %s, expires at %s"
            .formatted(path, description.grants(), description.hosts(), description.expiresAt()));
  }

  private static Stream<Grant> parseGrants(String text) {
    String[] parts = text.split(":", -1);
    Supplier<BatonException> createError =
        () ->
            BatonException.invalid(
                "grant=%s must be PAIR:PERMISSION[,PERMISSION...] with permissions from %s",
                text, List.of(Permission.values()));
    if (parts.length != 2) {
      throw createError.get();
    }
    return Stream.of(parts[1].split(",", -1))
        .map(name -> new Grant(parts[0], Permission.find(name).orElseThrow(createError)));
  }
}
