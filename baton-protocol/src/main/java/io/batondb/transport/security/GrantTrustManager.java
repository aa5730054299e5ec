package io.batondb.transport.security;

import io.batondb.protocol.Diagnostics;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Adds a check of the peer's grants to the JDK's verification, and logs refusals. */
final class GrantTrustManager extends X509ExtendedTrustManager {
  /** Throws if it refuses {@code value}. */
  interface Check<T> {
    void verify(T value) throws CertificateException;
  }

  private final Supplier<X509ExtendedTrustManager> delegate;
  private final Check<Identity> grantCheck;

  GrantTrustManager(Supplier<X509ExtendedTrustManager> delegate, Check<Identity> grantCheck) {
    this.delegate = delegate;
    this.grantCheck = grantCheck;
  }

  private void verifyChain(X509Certificate[] chain, Check<X509ExtendedTrustManager> chainCheck)
      throws CertificateException {
    Identity peer = Identity.fromCertificate(chain[0]);
    try {
      chainCheck.verify(delegate.get());
      grantCheck.verify(peer);
    } catch (CertificateException e) {
      RefusalLog.logRefusal(
          "refused certificate=%s: %s"
              .formatted(Diagnostics.describeValue(peer.name()), e.getMessage()));
      throw e;
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    verifyChain(chain, manager -> manager.checkClientTrusted(chain, type));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    verifyChain(chain, manager -> manager.checkClientTrusted(chain, type, socket));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    verifyChain(chain, manager -> manager.checkClientTrusted(chain, type, engine));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    verifyChain(chain, manager -> manager.checkServerTrusted(chain, type));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    verifyChain(chain, manager -> manager.checkServerTrusted(chain, type, socket));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    verifyChain(chain, manager -> manager.checkServerTrusted(chain, type, engine));
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.get().getAcceptedIssuers();
  }
}
