package io.batondb.server.rolestore;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Permission;
import io.batondb.transport.TransportSecurity;
import io.batondb.transport.security.TlsDirectory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/**
 * How a client authenticates to the role store, and whom its nodes belong to.
 *
 * @param pair the name of the pair; may be null without TLS
 */
public record RoleStoreLogin(TransportSecurity security, @Nullable String pair) {
  public static final RoleStoreLogin LOOPBACK_ONLY =
      new RoleStoreLogin(TransportSecurity.LOOPBACK_ONLY, null);

  public RoleStoreLogin {
    TlsDirectory tls = security.getTlsDirectory();
    if (tls != null) {
      Caller caller = tls.getCredential().getIdentity().toCaller(Objects.requireNonNull(pair));
      if (!caller.hasPermission(Permission.ADMIN)) {
        throw caller.createRefusal(Permission.ADMIN, "the role store of pair=" + pair);
      }
    }
  }

  void configureClient(ZKClientConfig config) {
    TlsDirectory tls = security.getTlsDirectory();
    if (tls != null) {
      RoleStoreTls.configureClient(config, tls);
    }
  }

  /** Returns the ACL of the root path and the documents. */
  List<ACL> getDocumentAcl() {
    return security.getTlsDirectory() == null
        ? ZooDefs.Ids.OPEN_ACL_UNSAFE
        : Collections.singletonList(
            new ACL(ZooDefs.Perms.ALL, RoleStoreTls.createPairId(Objects.requireNonNull(pair))));
  }

  /** Returns the ACL of the root path's ancestors, in which other pairs create their own root. */
  List<ACL> getAncestorAcl() {
    return security.getTlsDirectory() == null
        ? ZooDefs.Ids.OPEN_ACL_UNSAFE
        : Collections.singletonList(
            new ACL(ZooDefs.Perms.CREATE | ZooDefs.Perms.READ, ZooDefs.Ids.ANYONE_ID_UNSAFE));
  }
}
