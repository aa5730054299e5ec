package io.batondb.cli.certs;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Names;
import io.batondb.protocol.Permission;
import io.batondb.storage.files.FileTrees;
import io.batondb.transport.security.Credential;
import io.batondb.transport.security.Identity;
import io.batondb.transport.security.PemFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A directory with an authority's key and certificate, and a TLS directory for each certificate
 * that it has issued.
 */
public final class CertificateAuthority {
  private static final String KEY_FILE = "ca.key";
  private static final String PRIVATE_MODE = "rw-------";
  private static final String PUBLIC_MODE = "rw-r--r--";
  private static final int KEY_BITS = 256;
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern HOST_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*");

  /** A certificate is valid from this long ago, for machines whose clock is behind. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory) {
    this.directory = directory;
    certificate =
        PemFiles.readCertificates(directory.resolve(Credential.AUTHORITY_FILE)).getFirst();
    key = PemFiles.readKey(directory.resolve(KEY_FILE), certificate);
  }

  /**
   * Creates an authority.
   *
   * @throws BatonException CONFLICT if {@code directory} has one
   */
  public static CertificateAuthority create(Path directory, Instant expiry) throws IOException {
    if (Stream.of(KEY_FILE, Credential.AUTHORITY_FILE)
        .map(directory::resolve)
        .anyMatch(Files::exists)) {
      throw BatonException.conflict("directory=%s already holds an authority", directory);
    }
    createPrivateDirectory(directory);
    try {
      KeyPair keys = generateKeys();
      // The suffix keeps the old and the new authority apart during a replacement.
      var name = new X500Principal("CN=BatonDB authority %08x".formatted(RANDOM.nextInt()));
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeKey(directory.resolve(KEY_FILE), keys.getPrivate());
      writeFile(
          directory.resolve(Credential.AUTHORITY_FILE),
          signCertificate(builder, keys.getPrivate()),
          PUBLIC_MODE);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException(
          "cannot create an authority in directory=%s: %s".formatted(directory, e), e);
    }
    return open(directory);
  }

  /** Opens the authority whose certificate is the first in the directory's {@code ca.crt}. */
  public static CertificateAuthority open(Path directory) {
    if (!Files.exists(directory.resolve(KEY_FILE))) {
      throw BatonException.invalid(
          "directory=%s has no %s; run 'baton certs init', or pass --dir", directory, KEY_FILE);
    }
    return new CertificateAuthority(directory);
  }

  /**
   * Writes or replaces the TLS directory named after {@code identity}, with a new key, and returns
   * it.
   */
  public Path issueCertificate(Identity identity, Instant expiry) throws IOException {
    validateIdentity(identity);
    Path target = directory.resolve(identity.name());
    try {
      KeyPair keys = generateKeys();
      KeyPurposeId[] purposes =
          identity.hosts().isEmpty()
              ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
              : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
      X509v3CertificateBuilder builder =
          createBuilder(
                  certificate.getSubjectX500Principal(),
                  new X500Principal("CN=" + identity.name()),
                  keys.getPublic(),
                  expiry)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName, false, createAlternativeNames(identity));
      String signed = signCertificate(builder, key);
      createPrivateDirectory(target);
      writeFile(
          target.resolve(Credential.AUTHORITY_FILE),
          Files.readString(directory.resolve(Credential.AUTHORITY_FILE)),
          PUBLIC_MODE);
      writeKey(target.resolve(Credential.KEY_FILE), keys.getPrivate());
      writeFile(target.resolve(Credential.CERTIFICATE_FILE), signed, PUBLIC_MODE);
      return target;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue certificate=%s: %s".formatted(identity.name(), e), e);
    }
  }

  /**
   * Throws a {@link BatonException} if no process could use a certificate with {@code identity}.
   */
  static void validateIdentity(Identity identity) {
    Names.validate("certificate", identity.name());
    if (identity.getPairs(Permission.SERVER).size() > 1) {
      throw BatonException.invalid(
          "grants=%s must name at most one pair with permission=server", identity.grants());
    }
    if (identity.hosts().isEmpty()
        != identity.getPairs(Permission.SERVER, Permission.ROLE_STORE).isEmpty()) {
      throw BatonException.invalid(
          "hosts=%s with grants=%s: --host is required for the permissions server and role-store, and only for those",
          identity.hosts(), identity.grants());
    }
    for (String host : identity.hosts()) {
      if (!isIpAddress(host) && !HOST_NAME.matcher(host).matches()) {
        throw BatonException.invalid(
            "host=%s must be a DNS name or an IP address, without a port or brackets", host);
      }
    }
  }

  private static boolean isIpAddress(String host) {
    return !host.startsWith("[")
        && (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host));
  }

  private static GeneralNames createAlternativeNames(Identity identity) {
    return new GeneralNames(
        Stream.concat(
                identity.hosts().stream()
                    .map(host ->
                        new GeneralName(
                            isIpAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host)),
                identity.grants().stream()
                    .map(grant ->
                        new GeneralName(GeneralName.uniformResourceIdentifier, grant.toUri())))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(KEY_BITS);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
            Date.from(Instant.now().minus(MAX_CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, OperatorCreationException {
    return encodePem(
        "CERTIFICATE",
        builder
            .build(
                new JcaContentSignerBuilder(PemFiles.getSignatureAlgorithm(signingKey))
                    .build(signingKey))
            .getEncoded());
  }

  private static String encodePem(String label, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, content));
    }
    return text.toString();
  }

  private static void createPrivateDirectory(Path path) throws IOException {
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static void writeKey(Path file, PrivateKey privateKey) throws IOException {
    writeFile(file, encodePem("PRIVATE KEY", privateKey.getEncoded()), PRIVATE_MODE);
  }

  /** Replaces {@code file} atomically. It never has another {@code mode}. */
  private static void writeFile(Path file, String content, String mode) throws IOException {
    Path partialFile =
        Files.createTempFile(
            file.getParent(),
            ".partial-",
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    Files.writeString(partialFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileTrees.syncPath(file.resolveSibling("."));
  }
}
