package io.batondb.verification.commands;

import io.batondb.protocol.Address;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.transport.security.TrustRule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** A client on the JDK's TLS that can also present no certificate, or an expired one. */
record TlsProbe(SSLContext context) {
  /** Trusts the authority of {@code trusted}, and presents {@code presented} unless it is null. */
  static TlsProbe create(TlsDirectory trusted, Credential presented)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    if (presented != null) {
      store.setKeyEntry(
          "key", presented.key(), new char[0], presented.chain().toArray(X509Certificate[]::new));
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    SSLContext context = SSLContext.getInstance(TlsDirectory.PROTOCOL);
    context.init(
        keys.getKeyManagers(),
        new TrustManager[] {trusted.createTrustManager(TrustRule.ANY_CALLER)},
        null);
    return new TlsProbe(context);
  }

  /** Presents the certificate of {@code directory}, whichever authorities the server asks for. */
  static TlsProbe create(Path directory) {
    return new TlsProbe(TlsDirectory.open(directory).createSslContext(TrustRule.ANY_CALLER));
  }

  SSLSocket connect(String address) throws IOException {
    Address target = Address.parse("address", address);
    var socket = (SSLSocket) context.getSocketFactory().createSocket(target.host(), target.port());
    socket.setSoTimeout((int) CommandRunner.TIMEOUT.toMillis());
    return socket;
  }

  /** Returns whether the server answers {@code request} with anything but a TLS alert. */
  boolean hasResponse(String address, String request) throws IOException {
    return runExchange(
        address,
        socket -> {
          socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
          return socket.getInputStream().read() >= 0;
        });
  }

  /**
   * Returns whether a role store member closes without an alert. In TLS 1.3, a refusal arrives with
   * the first read.
   */
  boolean isAccepted(String address) throws IOException {
    return runExchange(
        address,
        socket -> {
          socket.shutdownOutput();
          socket.getInputStream().readAllBytes();
          return true;
        });
  }

  private interface Exchange {
    boolean run(SSLSocket socket) throws IOException;
  }

  private boolean runExchange(String address, Exchange exchange) throws IOException {
    SSLSocket socket = connect(address);
    try (socket) {
      socket.startHandshake();
      return exchange.run(socket);
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  X509Certificate fetchCertificate(String address) throws IOException {
    try (SSLSocket socket = connect(address)) {
      socket.getSession().invalidate();
      return (X509Certificate) socket.getSession().getPeerCertificates()[0];
    }
  }

  /** Sends {@code requestLine} with {@code body}, and returns the status. */
  int sendHttp(String address, String requestLine, String body) throws IOException {
    try (SSLSocket socket = connect(address)) {
      return Integer.parseInt(exchangeText(socket, formatHttp(requestLine, body)).substring(9, 12));
    }
  }

  static String formatHttp(String requestLine, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(
            requestLine,
            requestLine.contains("/chunks/") ? "application/x-ndjson" : "application/json",
            body.length(),
            body);
  }

  /** Returns all that the server answers before it closes or resets the connection. */
  static String sendPlaintext(String address, String request) throws IOException {
    Address target = Address.parse("address", address);
    try (var socket = new Socket(target.host(), target.port())) {
      socket.setSoTimeout((int) CommandRunner.TIMEOUT.toMillis());
      return exchangeText(socket, request);
    }
  }

  static String exchangeText(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
    var response = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(response);
    } catch (SocketException _) {
      // A reset ends the response too.
    }
    return response.toString(StandardCharsets.ISO_8859_1);
  }
}
