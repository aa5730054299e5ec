package io.batondb.transport;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Permission;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.Identity;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.transport.security.TrustRule;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateExecutor;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * TLS on Netty's sockets. Netty uses BoringSSL if netty-tcnative is on the class path, and the JDK
 * otherwise.
 */
final class TlsHandlers {
  private static final AttributeKey<Caller> CALLER =
      AttributeKey.valueOf(TlsHandlers.class, "caller");
  private static final int CORES_PER_HANDSHAKE_THREAD = 2;
  private static final int MAX_QUEUED_HANDSHAKE_COUNT = 16_384;
  private static final long THREAD_IDLE_SECONDS = 30;

  /**
   * Verifies certificates, which takes about a millisecond each, so that no loop with requests
   * does.
   */
  private static final Executor HANDSHAKE_POOL = createHandshakePool();

  private static final ApplicationProtocolConfig SERVER_PROTOCOL_OFFER =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ClientHello.SERVER_PROTOCOL);

  /** Compressing a small certificate for each client took 5 to 8% of a handshake. */
  private static final OpenSslCertificateCompressionConfig NO_COMPRESSION =
      OpenSslCertificateCompressionConfig.newBuilder().build();

  private record Contexts(
      SslContext client, SslContext requiringCertificate, SslContext allowingAnonymous) {}

  private final TlsDirectory directory;
  private final Set<String> serverPairs;
  private volatile Contexts contexts;

  TlsHandlers(TlsDirectory directory) {
    this.directory = directory;
    serverPairs = directory.getCredential().getIdentity().getPairs(Permission.SERVER);
    contexts = createContexts(directory);
    // New contexts also invalidate the session tickets, which would skip the verification.
    directory.addListener(() -> contexts = createContexts(directory));
  }

  private static Executor createHandshakePool() {
    int threadCount =
        Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_HANDSHAKE_THREAD);
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_HANDSHAKE_COUNT),
            new DefaultThreadFactory("baton-tls-handshake", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private Contexts createContexts(TlsDirectory directory) {
    Credential credential = directory.getCredential();
    SslContextBuilder server =
        SslContextBuilder.forServer(credential.key(), credential.chain())
            .protocols(TlsDirectory.PROTOCOL)
            .option(OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS, NO_COMPRESSION)
            .trustManager(directory.createTrustManager(TrustRule.ANY_CALLER));
    try {
      return new Contexts(
          SslContextBuilder.forClient()
              .protocols(TlsDirectory.PROTOCOL)
              .keyManager(credential.key(), credential.chain())
              .trustManager(directory.createTrustManager(TrustRule.SERVER))
              .endpointIdentificationAlgorithm("HTTPS")
              .applicationProtocolConfig(isServer() ? SERVER_PROTOCOL_OFFER : null)
              .build(),
          server.clientAuth(ClientAuth.REQUIRE).build(),
          server.clientAuth(ClientAuth.OPTIONAL).build());
    } catch (SSLException e) {
      throw BatonException.invalid("cannot use tlsDirectory=%s: %s", directory.getPath(), e);
    }
  }

  boolean isServer() {
    return serverPairs.size() == 1;
  }

  String getServerPair() {
    if (!isServer()) {
      throw BatonException.invalid(
          "the certificate in tlsDirectory=%s has permission=server in pairs=%s; a server needs it in exactly one",
          directory.getPath(), serverPairs);
    }
    return serverPairs.iterator().next();
  }

  void addClientHandler(Channel socket, Address address) {
    socket
        .pipeline()
        .addLast(
            contexts
                .client()
                .newHandler(socket.alloc(), address.host(), address.port(), HANDSHAKE_POOL));
  }

  /**
   * Lets plaintext through, so that {@link #authenticate} can refuse it with a message that the
   * peer can read. If {@code inline}, the socket's loop computes the handshake itself.
   */
  void addServerHandler(Channel socket, boolean certificateRequired, boolean inline) {
    Executor taskExecutor = inline ? ImmediateExecutor.INSTANCE : HANDSHAKE_POOL;
    Contexts current = contexts;
    socket
        .pipeline()
        .addLast(
            new OptionalSslHandler(
                certificateRequired
                    ? current.requiringCertificate()
                    : current.allowingAnonymous()) {
              @Override
              protected SslHandler newSslHandler(
                  ChannelHandlerContext context, SslContext sslContext) {
                // Only HTTP allows anonymous callers, and only it answers after a half-close.
                return certificateRequired
                    ? sslContext.newHandler(context.alloc(), taskExecutor)
                    : new PausableSslHandler(context, sslContext, taskExecutor);
              }
            });
  }

  Caller authenticate(Channel socket) {
    Caller caller = socket.attr(CALLER).get();
    if (caller == null) {
      caller = identifyCaller(socket);
      socket.attr(CALLER).set(caller);
    }
    return caller;
  }

  private Caller identifyCaller(Channel socket) {
    SslHandler handler = socket.pipeline().get(SslHandler.class);
    if (handler == null) {
      throw new BatonException(
          ErrorCode.UNAUTHENTICATED, "this server requires TLS; set tlsDirectory, or use https");
    }
    X509Certificate certificate;
    try {
      certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      return Caller.ANONYMOUS;
    }
    Caller caller = Identity.fromCertificate(certificate).toCaller(getServerPair());
    Instant expiry = Credential.getNotAfter(certificate);
    long remainingMillis = Duration.between(Instant.now(), expiry).toMillis();
    if (remainingMillis < 0) {
      // The session was resumed, so the handshake has not verified the certificate.
      throw new BatonException(
          ErrorCode.UNAUTHENTICATED,
          "certificate=%s expired at %s".formatted(caller.name(), expiry));
    }
    // Servers are exempt: a missed renewal must not stop replication at once.
    if (!caller.hasPermission(Permission.SERVER)) {
      var timer =
          socket.eventLoop().schedule(() -> socket.close(), remainingMillis, TimeUnit.MILLISECONDS);
      socket.closeFuture().addListener(future -> timer.cancel(false));
    }
    return caller;
  }

  /** Returns {@code error} as UNAUTHENTICATED if it is a failure of TLS, and null otherwise. */
  static @Nullable BatonException findTlsFailure(Throwable error) {
    Throwable cause = error instanceof DecoderException ? error.getCause() : error;
    if (cause instanceof NotSslRecordException) {
      return new BatonException(
          ErrorCode.UNAUTHENTICATED, "the peer does not use TLS, but tlsDirectory is set");
    }
    if (!(cause instanceof SSLException) || cause instanceof SslHandshakeTimeoutException) {
      return null;
    }
    Throwable reason = cause.getCause() instanceof CertificateException ? cause.getCause() : cause;
    return new BatonException(
        ErrorCode.UNAUTHENTICATED, "the TLS handshake failed: " + reason.getMessage());
  }
}
