package io.batondb.server.rolestore;

import io.batondb.core.common.ResourceUsage;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Permission;
import io.batondb.transport.security.Identity;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.transport.security.TrustRule;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes ZooKeeper use a {@link TlsDirectory}. ZooKeeper instantiates the nested classes by name, so
 * the directory is static: a process has one identity towards the role store.
 */
public final class RoleStoreTls {
  private static final String CONTEXT_PROPERTY = "zookeeper.ssl.context.supplier.class";
  private static final Map<String, String> MEMBER_PROPERTIES =
      Map.of(
          ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY,
          NettyServerCnxnFactory.class.getName(),
          CONTEXT_PROPERTY,
          ClientPortContext.class.getName(),
          "zookeeper.ssl.enabledProtocols",
          TlsDirectory.PROTOCOL,
          "zookeeper.authProvider.x509",
          PairAuthentication.class.getName(),
          "zookeeper.ssl.quorum.context.supplier.class",
          MemberContext.class.getName(),
          "zookeeper.ssl.quorum.enabledProtocols",
          TlsDirectory.PROTOCOL,
          // A source address says nothing behind a proxy. The dialing member proves its grant
          // instead.
          "zookeeper.ssl.quorum.clientHostnameVerification",
          "false");

  private static volatile @Nullable TlsDirectory directory;

  private RoleStoreTls() {}

  static void configureClient(ZKClientConfig config, TlsDirectory tls) {
    directory = tls;
    config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
    config.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    config.setProperty(CONTEXT_PROPERTY, MemberContext.class.getName());
  }

  static void configureMember(TlsDirectory tls) {
    Identity identity = tls.getCredential().getIdentity();
    if (identity.getPairs(Permission.ROLE_STORE).isEmpty()) {
      throw BatonException.invalid(
          "the certificate in tlsDirectory=%s has grants=%s; a member needs permission=role-store",
          tls.getPath(), identity.grants());
    }
    directory = tls;
    MEMBER_PROPERTIES.forEach(System::setProperty);
  }

  /** Returns how much of its validity period this member's certificate has used, if it has one. */
  static Optional<ResourceUsage> measureCertificate() {
    return Optional.ofNullable(directory)
        .map(TlsDirectory::getCredential)
        .map(credential -> {
          Instant start = credential.chain().getFirst().getNotBefore().toInstant();
          return new ResourceUsage(
              MemberUsage.CERTIFICATE_RESOURCE,
              start.until(Instant.now()).toSeconds(),
              start.until(credential.getExpiry()).toSeconds());
        });
  }

  /** Returns the ZooKeeper identity that the servers and administrators of {@code pair} share. */
  static Id createPairId(String pair) {
    return new Id("x509", "O=" + pair);
  }

  /** For connections to a member, and between members. */
  public static final class MemberContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return Objects.requireNonNull(directory).createSslContext(TrustRule.ROLE_STORE_MEMBER);
    }
  }

  /** For a member's client port. */
  public static final class ClientPortContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return Objects.requireNonNull(directory).createSslContext(TrustRule.ROLE_STORE_CLIENT);
    }
  }

  /** Gives a session the identities of its pairs. The handshake has verified its certificate. */
  public static final class PairAuthentication extends X509AuthenticationProvider {
    public PairAuthentication() {
      super(null, null);
    }

    @Override
    public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] unused) {
      Identity.fromCertificate((X509Certificate) connection.getClientCertificateChain()[0])
          .getPairs(Permission.SERVER, Permission.ADMIN)
          .forEach(pair -> connection.addAuthInfo(createPairId(pair)));
      return KeeperException.Code.OK;
    }
  }
}
