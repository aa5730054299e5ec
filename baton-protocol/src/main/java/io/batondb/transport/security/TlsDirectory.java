package io.batondb.transport.security;

import io.batondb.protocol.BatonException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current {@link Credential} of a directory. The files are read again every second for as long
 * as this object is reachable. Files that are unusable, as they are halfway through a renewal,
 * leave the last credential in use. Thread-safe.
 */
public final class TlsDirectory {
  public static final String PROTOCOL = "TLSv1.3";

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsDirectory.class);
  private static final long RELOAD_INTERVAL_SECONDS = 1;
  private static final ScheduledExecutorService RELOADER =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("baton-tls-reload", true));

  private record Loaded(Credential credential, X509ExtendedTrustManager trustManager) {}

  private final Path path;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Set<String> ownHosts = new CopyOnWriteArraySet<>();
  private volatile Loaded loaded;
  private volatile Set<String> grants;
  private List<String> fileContents;
  private List<String> refusedContents = List.of();

  private TlsDirectory(Path path) {
    this.path = path;
    fileContents = readFiles(path);
    loaded = loadCredential(path);
    grants = parseGrants();
  }

  /**
   * Reads {@code path}.
   *
   * @throws BatonException if it is unusable or its certificate has expired
   */
  public static TlsDirectory open(Path path) {
    var directory = new TlsDirectory(path);
    scheduleReload(new WeakReference<>(directory));
    return directory;
  }

  public Path getPath() {
    return path;
  }

  public Credential getCredential() {
    return loaded.credential();
  }

  /**
   * Returns the grants of the last credential that all listeners have, so a new connection presents
   * them.
   */
  public Set<String> getGrants() {
    return grants;
  }

  /**
   * Keeps a reload from taking a certificate without {@code host}, which this process listens on.
   */
  public void addOwnHost(String host) {
    ownHosts.add(host);
  }

  /** Runs {@code listener} on a background thread after each change of the credential. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Returns a verifier that follows reloads, and applies {@code rule} to a certificate that the
   * authorities have signed.
   */
  public X509ExtendedTrustManager createTrustManager(TrustRule rule) {
    return new GrantTrustManager(
        () -> loaded.trustManager(),
        peer -> rule.requireAccepted(getCredential().getIdentity(), peer));
  }

  /** Returns a context of the JDK that follows reloads. */
  public SSLContext createSslContext(TrustRule rule) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {new ReloadingKeyManager(this::getCredential)},
          new TrustManager[] {createTrustManager(rule)},
          null);
      // A resumed session would skip the verification, even after a reload.
      context.getClientSessionContext().setSessionTimeout(1);
      context.getServerSessionContext().setSessionTimeout(1);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a context for protocol=" + PROTOCOL, e);
    }
  }

  private static Loaded loadCredential(Path path) {
    Credential credential = Credential.read(path);
    if (credential.getExpiry().isBefore(Instant.now())) {
      throw BatonException.invalid(
          "the certificate in tlsDirectory=%s expired at %s; renew it with 'baton certs issue'",
          path, credential.getExpiry());
    }
    return new Loaded(credential, credential.createTrustManager());
  }

  private Set<String> parseGrants() {
    return getCredential().getIdentity().grants().stream()
        .map(Grant::toString)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<String> readFiles(Path path) {
    var contents = new ArrayList<String>();
    for (String name :
        List.of(Credential.KEY_FILE, Credential.CERTIFICATE_FILE, Credential.AUTHORITY_FILE)) {
      try {
        contents.add(Files.readString(path.resolve(name), StandardCharsets.ISO_8859_1));
      } catch (IOException e) {
        contents.add(e.toString());
      }
    }
    return contents;
  }

  private static void scheduleReload(WeakReference<TlsDirectory> reference) {
    RELOADER.schedule(
        () -> {
          TlsDirectory directory = reference.get();
          if (directory != null) {
            scheduleReload(reference);
            directory.reloadIfChanged();
          }
        },
        RELOAD_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  /** Does now what otherwise happens within a second. */
  public synchronized void reloadIfChanged() {
    List<String> contents = readFiles(path);
    if (contents.equals(fileContents)) {
      return;
    }
    try {
      Loaded next = loadCredential(path);
      RenewalRules.requireReplacement(getCredential(), next.credential(), ownHosts);
      loaded = next;
      fileContents = contents;
      listeners.forEach(Runnable::run);
      grants = parseGrants();
      LOGGER.info(
          "reloaded tlsDirectory={}; the certificate expires at {}",
          path,
          next.credential().getExpiry());
    } catch (RuntimeException e) {
      // The same files are tried again, because their validity period may not have begun.
      if (!contents.equals(refusedContents)) {
        LOGGER.warn(
            "keeping the previous certificate of tlsDirectory={}: {}", path, e.getMessage());
      }
      refusedContents = contents;
    }
  }
}
