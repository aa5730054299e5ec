package io.batondb.transport;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.ErrorCode;
import io.batondb.transport.security.TlsDirectory;
import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSsl;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a process protects its sockets: with mutual TLS, by staying on loopback, or not at all.
 * Thread-safe.
 */
public final class TransportSecurity {
  /** Plaintext, on loopback addresses only. */
  public static final TransportSecurity LOOPBACK_ONLY = new TransportSecurity(null, false);

  private final @Nullable TlsDirectory directory;
  private final @Nullable TlsHandlers handlers;
  private final boolean insecure;

  /** The host that a dialed server's certificate must name; null for that of the dialed address. */
  private final @Nullable String expectedHost;

  private TransportSecurity(@Nullable TlsDirectory directory, boolean insecure) {
    this.directory = directory;
    this.insecure = insecure;
    handlers = directory == null ? null : new TlsHandlers(directory);
    expectedHost = null;
  }

  private TransportSecurity(TransportSecurity source, String expectedHost) {
    directory = source.directory;
    insecure = source.insecure;
    handlers = source.handlers;
    this.expectedHost = expectedHost;
  }

  /**
   * Returns a copy for dialing this process itself, whose certificate names {@code host}, on
   * loopback.
   */
  public TransportSecurity withExpectedHost(String host) {
    return new TransportSecurity(this, host);
  }

  /**
   * Creates the security of one process.
   *
   * @param tlsDirectory written by {@code baton certs issue}; null for plaintext
   * @param insecure whether plaintext may leave loopback; has no effect with TLS
   * @throws BatonException if {@code tlsDirectory} is unusable
   */
  public static TransportSecurity create(@Nullable Path tlsDirectory, boolean insecure) {
    return new TransportSecurity(
        tlsDirectory == null ? null : TlsDirectory.open(tlsDirectory), insecure);
  }

  /** Returns null without TLS. */
  public @Nullable TlsDirectory getTlsDirectory() {
    return directory;
  }

  /** Returns the implementation of TLS, for the log. */
  public String describeProvider() {
    return handlers == null ? "off" : OpenSsl.isAvailable() ? OpenSsl.versionString() : "JDK";
  }

  /** Returns the grants of the certificate that is now in use, or none without TLS. */
  Set<String> getGrants() {
    return directory == null ? Set.of() : directory.getGrants();
  }

  /** Returns when the certificate that is now in use expires, or null without TLS. */
  public @Nullable Instant getCertificateExpiry() {
    return directory == null ? null : directory.getCredential().getExpiry();
  }

  /**
   * Returns the name of the pair that the certificate is a server of, or null without TLS.
   *
   * @throws BatonException unless there is exactly one
   */
  public @Nullable String getServerPair() {
    return handlers == null ? null : handlers.getServerPair();
  }

  /**
   * Refuses to bind or dial {@code address} if plaintext would leave this machine. May block to
   * resolve it.
   *
   * @throws BatonException that names {@code key}
   */
  public void requireAllowed(String key, Address address) {
    if (directory == null && !insecure) {
      requireAllowed(key, address, address.resolve().getAddress());
    }
  }

  void requireAllowed(String key, Address address, @Nullable InetAddress resolved) {
    if (directory == null && !insecure && (resolved == null || !resolved.isLoopbackAddress())) {
      throw new BatonException(
          ErrorCode.UNAUTHENTICATED,
          "%s=%s is not a loopback address, and without tlsDirectory connections are neither encrypted nor authenticated; set tlsDirectory (see 'baton certs'), or pass --insecure"
              .formatted(key, address));
    }
  }

  /**
   * Adds TLS, if there is any, to the empty pipeline of a socket that will be dialed for {@code
   * address}.
   */
  void secureDialed(Channel socket, String address) {
    if (handlers != null) {
      // A malformed address fails later, before it is dialed, unless the address map replaces it.
      Address dialed = Address.find(address).orElse(new Address(address, 0));
      handlers.addClientHandler(
          socket, expectedHost == null ? dialed : new Address(expectedHost, dialed.port()));
    }
  }

  /**
   * Adds TLS, if there is any, to the empty pipeline of an accepted socket. Its first input must
   * lead to {@link #authenticate}.
   */
  public void secureAccepted(Channel socket, boolean certificateRequired) {
    if (handlers != null) {
      handlers.addServerHandler(socket, certificateRequired, /* inline= */ false);
    }
  }

  /** Like {@link #secureAccepted} with a certificate, on a loop that serves only handshakes. */
  void secureOnAcceptorLoop(Channel socket) {
    if (handlers != null) {
      handlers.addServerHandler(socket, /* certificateRequired= */ true, /* inline= */ true);
    }
  }

  /**
   * Returns who has sent the input of an accepted {@code socket}. Call on its event loop.
   *
   * @throws BatonException UNAUTHENTICATED if the input bypasses TLS, or the certificate has
   *     expired
   */
  public Caller authenticate(Channel socket) {
    return handlers == null ? Caller.UNRESTRICTED : handlers.authenticate(socket);
  }

  /** Like {@link #authenticate}, for the server that has answered a dialed {@code socket}. */
  Caller authenticateDialed(Channel socket) {
    // Permissions are relative to the pair of a server.
    return handlers == null || handlers.isServer() ? authenticate(socket) : Caller.ANONYMOUS;
  }
}
