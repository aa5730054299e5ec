package io.batondb.transport.security;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Permission;
import io.netty.util.NetUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;

/** Refuses a new credential that would fail where the one in use succeeds. */
final class RenewalRules {
  /** What the JDK passes to a trust manager with TLS 1.3. */
  private static final String KEY_EXCHANGE = "UNKNOWN";

  private RenewalRules() {}

  /**
   * Compares {@code next} with {@code current}.
   *
   * @param ownHosts the hosts that this process listens on
   * @throws BatonException if {@code next} must not replace {@code current}
   */
  static void requireReplacement(Credential current, Credential next, Collection<String> ownHosts) {
    requireGrants(current.getIdentity(), next.getIdentity());
    requireHosts(current.getIdentity(), next.getIdentity(), ownHosts);
    // A holder may trust only the authority of its peers, and then cannot verify itself.
    if (trustsOwnIssuer(current)) {
      requireVerifiedChain(next, next, "new", !ownHosts.isEmpty());
      // The peers still trust what this process has trusted so far.
      requireVerifiedChain(next, current, "previous", !ownHosts.isEmpty());
    }
  }

  private static boolean trustsOwnIssuer(Credential credential) {
    return credential.chain().stream()
        .map(X509Certificate::getIssuerX500Principal)
        .anyMatch(issuer ->
            credential.authorities().stream()
                .anyMatch(authority -> authority.getSubjectX500Principal().equals(issuer)));
  }

  private static void requireVerifiedChain(
      Credential credential, Credential verifier, String verifierName, boolean listens) {
    X509Certificate[] chain = credential.chain().toArray(X509Certificate[]::new);
    try {
      verifier.createTrustManager().checkClientTrusted(chain, KEY_EXCHANGE);
      if (listens) {
        verifier.createTrustManager().checkServerTrusted(chain, KEY_EXCHANGE);
      }
    } catch (CertificateException e) {
      throw BatonException.invalid(
          "the %s %s does not verify the new certificate: %s",
          verifierName, Credential.AUTHORITY_FILE, e.getMessage());
    }
  }

  private static void requireGrants(Identity current, Identity next) {
    Set<String> servedPairs = current.getPairs(Permission.SERVER);
    if (!next.getPairs(Permission.SERVER).equals(servedPairs)) {
      throw BatonException.invalid(
          "the new certificate must have permission=server in exactly pairs=%s", servedPairs);
    }
    Set<String> storedPairs = current.getPairs(Permission.ROLE_STORE);
    if (!storedPairs.isEmpty()
        && next.getPairs(Permission.ROLE_STORE).stream().noneMatch(storedPairs::contains)
        && servedPairs.isEmpty()) {
      throw BatonException.invalid(
          "the new certificate must have permission=role-store in one of pairs=%s", storedPairs);
    }
  }

  private static void requireHosts(Identity current, Identity next, Collection<String> ownHosts) {
    for (String host : ownHosts) {
      if (matchesHost(current, host) && !matchesHost(next, host)) {
        throw BatonException.invalid(
            "the new certificate has hosts=%s, but this process listens on host=%s",
            next.hosts(), host);
      }
    }
    // A process that listens on a wildcard or behind a proxy does not know which name is dialed.
    if (!ownHosts.isEmpty()
        && ownHosts.stream().noneMatch(host -> matchesHost(next, host))
        && current.hosts().stream().noneMatch(host -> matchesHost(next, host))
        && next.hosts().stream().noneMatch(host -> matchesHost(current, host))) {
      throw BatonException.invalid(
          "the new certificate has hosts=%s, and none of previousHosts=%s; restart the process to use it",
          next.hosts(), current.hosts());
    }
  }

  /** The JDK compares host names only within a handshake. */
  private static boolean matchesHost(Identity identity, String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    String wildcard = host.replaceFirst("^[^.]+\\.", "*.");
    return identity.hosts().stream()
        .anyMatch(name ->
            address == null
                ? name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard)
                : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
  }
}
