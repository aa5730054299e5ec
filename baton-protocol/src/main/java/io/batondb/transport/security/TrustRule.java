package io.batondb.transport.security;

import io.batondb.protocol.Permission;
import java.security.cert.CertificateException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Which certificates of the trusted authorities may complete a handshake. The authority may serve
 * many pairs.
 */
public enum TrustRule {
  /** For a server's ports, which refuse a caller afterwards, with a message. */
  ANY_CALLER,
  /** For dialing a server. */
  SERVER(Permission.SERVER),
  /** For dialing a member of the role store, and between members. */
  ROLE_STORE_MEMBER(Permission.ROLE_STORE),
  /** For the client port of a member. */
  ROLE_STORE_CLIENT(Permission.SERVER, Permission.ADMIN);

  @SuppressWarnings("ImmutableEnumChecker") // Never modified.
  private final Permission[] permissions;

  TrustRule(Permission... permissions) {
    this.permissions = permissions;
  }

  /**
   * Requires {@code peer} to have one of this rule's permissions in a pair that {@code self} has a
   * grant for.
   */
  void requireAccepted(Identity self, Identity peer) throws CertificateException {
    Set<String> ownPairs = self.getPairs(Permission.values());
    if (this != ANY_CALLER && Collections.disjoint(ownPairs, peer.getPairs(permissions))) {
      throw new CertificateException(
          "certificate=%s has grants=%s; expected one of permissions=%s in one of pairs=%s"
              .formatted(peer.name(), peer.grants(), List.of(permissions), ownPairs));
    }
  }
}
