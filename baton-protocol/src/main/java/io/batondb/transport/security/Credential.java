package io.batondb.transport.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The content of a TLS directory, which has the layout of a Kubernetes TLS secret.
 *
 * @param chain the holder's certificate, followed by any intermediate ones
 * @param authorities the trusted root certificates
 */
public record Credential(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
  public static final String KEY_FILE = "tls.key";
  public static final String CERTIFICATE_FILE = "tls.crt";
  public static final String AUTHORITY_FILE = "ca.crt";

  /**
   * Reads {@code directory}, without checking the validity period.
   *
   * @throws BatonException if a file is missing or malformed, or the key is not the certificate's
   */
  public static Credential read(Path directory) {
    List<X509Certificate> chain = PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE));
    return new Credential(
        PemFiles.readKey(directory.resolve(KEY_FILE), chain.get(0)),
        chain,
        PemFiles.readCertificates(directory.resolve(AUTHORITY_FILE)));
  }

  public Identity getIdentity() {
    return Identity.fromCertificate(chain.get(0));
  }

  /**
   * Returns when the first certificate of the chain expires, or the last authority if that is
   * earlier.
   */
  public Instant getExpiry() {
    Instant lastAuthority =
        authorities.stream()
            .map(Credential::getNotAfter)
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return chain.stream()
        .map(Credential::getNotAfter)
        .reduce(lastAuthority, BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  public static Instant getNotAfter(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  /** Returns the JDK's verifier of chains, validity periods, key usages and host names. */
  X509ExtendedTrustManager createTrustManager() {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create a trust manager", e);
    }
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return getIdentity().toString();
  }
}
