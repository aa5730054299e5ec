package io.batondb.transport.security;

import io.batondb.protocol.BatonException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads certificates and keys. Every failure is a {@link BatonException} that names the file. */
public final class PemFiles {
  private static final Pattern KEY_BLOCK =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  /** Returns at least one certificate. */
  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw BatonException.invalid("file=%s holds no certificate", file);
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw BatonException.invalid("cannot read certificates from file=%s: %s", file, e);
    }
  }

  /** Returns the EC or RSA key of {@code certificate}. */
  public static PrivateKey readKey(Path file, X509Certificate certificate) {
    try {
      var block = KEY_BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
      if (!block.find()) {
        throw BatonException.invalid(
            "file=%s holds no unencrypted PKCS #8 key; convert it with 'openssl pkcs8 -topk8 -nocrypt'",
            file);
      }
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
      if (!isKeyOf(key, certificate)) {
        throw BatonException.invalid(
            "file=%s is not the key of certificate=%s",
            file, certificate.getSubjectX500Principal());
      }
      return key;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw BatonException.invalid("cannot read a key from file=%s: %s", file, e);
    }
  }

  public static String getSignatureAlgorithm(PrivateKey key) {
    return key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA";
  }

  private static boolean isKeyOf(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signer = Signature.getInstance(getSignatureAlgorithm(key));
    signer.initSign(key);
    byte[] signature = signer.sign();
    signer.initVerify(certificate.getPublicKey());
    return signer.verify(signature);
  }
}
