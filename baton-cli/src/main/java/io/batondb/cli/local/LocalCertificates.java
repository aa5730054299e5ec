package io.batondb.cli.local;

import io.batondb.cli.certs.CertificateAuthority;
import io.batondb.protocol.Address;
import io.batondb.protocol.Permission;
import io.batondb.server.config.ServerConfig;
import io.batondb.transport.security.Grant;
import io.batondb.transport.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The certificates of a deployment with TLS. Each process has its own, and all commands use the
 * operator's.
 */
final class LocalCertificates {
  static final String DIRECTORY = "certs";
  static final String OPERATOR = "operator";

  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final List<String> HOSTS = List.of(Layout.HOST, "localhost");

  private LocalCertificates() {}

  static void createCertificates(Path authorityDirectory, Layout layout) throws IOException {
    Instant expiry = Instant.now().plus(VALIDITY);
    var authority = CertificateAuthority.create(authorityDirectory, expiry);
    for (ProcessPlan process : layout.getProcesses()) {
      if (process.kind() != ProcessKind.LINK) {
        authority.issueCertificate(
            new Identity(process.name(), listGrants(process), listHosts(process)), expiry);
      }
    }
    List<Grant> operatorGrants =
        Stream.of(Layout.PAIR_NAME, Layout.THIRD_NAME)
            .flatMap(pair ->
                Stream.of(Permission.READ, Permission.WRITE, Permission.LOAD, Permission.ADMIN)
                    .map(permission -> new Grant(pair, permission)))
            .toList();
    authority.issueCertificate(new Identity(OPERATOR, operatorGrants, List.of()), expiry);
  }

  private static List<String> listHosts(ProcessPlan process) {
    return process.config() instanceof ServerConfig server && server.cqlAddress() != null
        ? Stream.concat(
                HOSTS.stream(), Stream.of(Address.parse("cqlAddress", server.cqlAddress()).host()))
            .distinct()
            .toList()
        : HOSTS;
  }

  private static List<Grant> listGrants(ProcessPlan process) {
    if (process.kind() == ProcessKind.ROLE_STORE) {
      return List.of(
          new Grant(
              process.name().equals(Layout.THIRD_STORE_NAME) ? Layout.THIRD_NAME : Layout.PAIR_NAME,
              Permission.ROLE_STORE));
    }
    return process.site() == Site.THIRD
        ? List.of(
            new Grant(Layout.THIRD_NAME, Permission.SERVER),
            new Grant(Layout.PAIR_NAME, Permission.LOAD))
        : List.of(new Grant(Layout.PAIR_NAME, Permission.SERVER));
  }
}
