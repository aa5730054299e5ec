package io.batondb.server;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Feature;
import io.batondb.protocol.Json;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's data directory. Its identity file ties it to one server of one pair, from the first
 * time that the server reads the role store.
 */
final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String QUARANTINE_DIRECTORY = "set-aside";

  /** Exists inside a linked or mounted store until all of its files have been moved there. */
  private static final String PARTIAL_QUARANTINE_DIRECTORY = QUARANTINE_DIRECTORY + ".tmp";

  private static final Set<String> UNMOVED_FILES =
      Set.of(QUARANTINE_DIRECTORY, PARTIAL_QUARANTINE_DIRECTORY, "lost+found");
  private static final String IDENTITY_FILE = "identity.json";
  private static final String TEMPORARY_FILE = IDENTITY_FILE + ".tmp";
  private static final Set<String> IGNORED_FILES = Set.of(TEMPORARY_FILE, "lost+found");
  private static final int FORMAT_VERSION = 3;

  /**
   * The content of the identity file.
   *
   * @param pairId null while the directory belongs to no pair
   * @param featureLevel the highest level whose formats the directory may hold; 0 before format 3
   * @param writtenBy the version of the release that has written the file; null before format 3
   */
  record Identity(
      int formatVersion,
      @Nullable String pairId,
      String serverName,
      int featureLevel,
      @Nullable String writtenBy,
      long checksum) {
    static Identity create(
        int formatVersion,
        @Nullable String pairId,
        String serverName,
        int featureLevel,
        @Nullable String writtenBy) {
      String content =
          formatVersion
              + "/"
              + pairId
              + "/"
              + serverName
              + (formatVersion < 3 ? "" : "/" + featureLevel + "/" + writtenBy);
      var checksum = new CRC32C();
      checksum.update(content.getBytes(StandardCharsets.UTF_8));
      return new Identity(
          formatVersion, pairId, serverName, featureLevel, writtenBy, checksum.getValue());
    }
  }

  private final Path path;
  private final String serverName;
  private final Release release;
  private @Nullable String pairId;
  private int featureLevel;

  private DataDirectory(Path path, String serverName, Release release) {
    this.release = release;
    featureLevel = release.minLevel();
    this.path = path;
    this.serverName = serverName;
  }

  /**
   * Opens {@code path}, and creates it if it is missing or empty.
   *
   * @throws BatonException if it holds anything but the data of {@code serverName}
   */
  static DataDirectory open(Path path, String serverName) throws IOException {
    return open(path, serverName, Release.CURRENT);
  }

  static DataDirectory open(Path path, String serverName, Release release) throws IOException {
    var directory =
        new DataDirectory(Files.createDirectories(path).toAbsolutePath(), serverName, release);
    if (Files.exists(path.resolve(IDENTITY_FILE))) {
      directory.readIdentity();
      for (Path store : directory.listStoreDirectories()) {
        if (Files.exists(store.resolve(PARTIAL_QUARANTINE_DIRECTORY))) {
          quarantineEntries(store);
        }
      }
    } else {
      directory.requireEmpty();
      directory.writeIdentity();
    }
    return directory;
  }

  Path getLogDirectory() {
    return path.resolve("log");
  }

  Path getRowDirectory() {
    return path.resolve("rows");
  }

  /**
   * Records the pair of {@code topology}, unless the directory already belongs to it.
   *
   * @throws BatonException if the directory belongs to another pair, or the pair has no such server
   */
  void claimForPair(Topology topology) {
    if (pairId != null) {
      if (!pairId.equals(topology.pairId())) {
        throw BatonException.invalid(
            "dataDirectory=%s belongs to pairId=%s, but the role store holds pairId=%s",
            path, pairId, topology.pairId());
      }
      return;
    }
    List<String> names = topology.servers().stream().map(ServerInfo::name).toList();
    if (!names.contains(serverName)) {
      throw BatonException.invalid(
          "name=%s is not one of the pair's servers %s", serverName, names);
    }
    pairId = topology.pairId();
    updateIdentity();
  }

  /**
   * Must precede the first write in a format of {@code level}, which older releases then refuse.
   */
  void raiseFeatureLevel(int level) {
    if (level > featureLevel) {
      featureLevel = level;
      updateIdentity();
    }
  }

  private void updateIdentity() {
    try {
      writeIdentity();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write file=%s: %s".formatted(path.resolve(IDENTITY_FILE), e), e);
    }
  }

  private void requireEmpty() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      Optional<String> foreign =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> !IGNORED_FILES.contains(name))
              .findFirst();
      if (foreign.isPresent()) {
        throw BatonException.invalid(
            "dataDirectory=%s holds file=%s but no %s; use an empty directory",
            path, foreign.get(), IDENTITY_FILE);
      }
    }
  }

  private void readIdentity() throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    Identity identity;
    try {
      identity = Objects.requireNonNull(Json.decode(Files.readAllBytes(file), Identity.class));
    } catch (RuntimeException e) {
      replaceDamagedIdentity(e.toString());
      return;
    }
    if (identity.formatVersion() < 1 || identity.formatVersion() > FORMAT_VERSION) {
      throw BatonException.invalid(
          "file=%s has formatVersion=%d; expected 1 to %d in %s",
          file, identity.formatVersion(), FORMAT_VERSION, release.describe());
    }
    if (!identity.equals(
        Identity.create(
            identity.formatVersion(),
            identity.pairId(),
            identity.serverName(),
            identity.featureLevel(),
            identity.writtenBy()))) {
      replaceDamagedIdentity("checksum=" + identity.checksum() + " does not match the content");
      return;
    }
    featureLevel = Math.max(identity.featureLevel(), Feature.BASE.level());
    release.requireLevel(
        featureLevel,
        "dataDirectory=%s of version=%s"
            .formatted(path, Objects.requireNonNullElse(identity.writtenBy(), "0.2.0 or earlier")));
    pairId = identity.pairId();
    if (pairId != null && !identity.serverName().equals(serverName)) {
      throw BatonException.invalid(
          "dataDirectory=%s belongs to server=%s, not to name=%s",
          path, identity.serverName(), serverName);
    }
    if (identity.formatVersion() < FORMAT_VERSION) {
      // An earlier release would misread what this one writes, so it must refuse the directory.
      writeIdentity();
    }
  }

  private void replaceDamagedIdentity(String cause) throws IOException {
    quarantineData("file=%s is damaged: %s".formatted(IDENTITY_FILE, cause));
    writeIdentity();
  }

  /**
   * Moves the log and the rows out of use. They are kept until the replicas have caught up, since
   * they may be the last copy.
   */
  void quarantineData(String reason) throws IOException {
    quarantineData(reason, listStoreDirectories());
  }

  /** The rows are first: a log without rows is valid, and its replicas take snapshots. */
  private List<Path> listStoreDirectories() {
    return List.of(getRowDirectory(), getLogDirectory());
  }

  /** Like {@link #quarantineData(String)}, but keeps the log, and with it the replicas' votes. */
  void quarantineRows(String reason) throws IOException {
    quarantineData(reason, List.of(getRowDirectory()));
  }

  private void quarantineData(String reason, List<Path> sources) throws IOException {
    Path target =
        Files.createTempDirectory(
            Files.createDirectories(path.resolve(QUARANTINE_DIRECTORY)), "data-");
    LOGGER.warn(
        "{}; moving the data to directory={} and catching up from the other replicas",
        reason,
        target);
    for (Path source : sources) {
      if (!Files.exists(source)) {
        continue;
      }
      if (Files.isSymbolicLink(source)
          || !Files.getFileStore(source).equals(Files.getFileStore(path))) {
        quarantineEntries(source);
      } else {
        Files.move(source, target.resolve(source.getFileName()));
        FileTrees.syncPath(target);
        FileTrees.syncPath(path);
      }
    }
  }

  /** Sets the files of a linked or mounted {@code store} aside inside it, on its own disk. */
  private static void quarantineEntries(Path store) throws IOException {
    Path partial = Files.createDirectories(store.resolve(PARTIAL_QUARANTINE_DIRECTORY));
    FileTrees.syncPath(store);
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        if (!UNMOVED_FILES.contains(file.getFileName().toString())) {
          Files.move(file, partial.resolve(file.getFileName()));
        }
      }
    }
    FileTrees.syncPath(partial);
    FileTrees.syncPath(store);
    Path quarantine = Files.createDirectories(store.resolve(QUARANTINE_DIRECTORY));
    Path target = Files.move(partial, quarantine.resolve("data-" + UUID.randomUUID()));
    FileTrees.syncPath(quarantine);
    FileTrees.syncPath(store);
    LOGGER.warn("moved the files of the linked or mounted directory={} to {}", store, target);
  }

  Path getBallastFile() {
    return path.resolve("ballast");
  }

  Path getWarmUpDirectory() {
    return path.resolve("warm-up");
  }

  void deleteQuarantine() {
    tryDeleteTree(path.resolve(QUARANTINE_DIRECTORY));
    listStoreDirectories().forEach(store -> tryDeleteTree(store.resolve(QUARANTINE_DIRECTORY)));
  }

  /** Logs a failure instead of throwing it, since the files only take space. */
  static void tryDeleteTree(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try {
      FileTrees.deleteTree(directory);
      LOGGER.info("deleted directory={}", directory);
    } catch (IOException e) {
      LOGGER.warn("cannot delete directory={}: {}", directory, e.toString());
    }
  }

  private void writeIdentity() throws IOException {
    Path temporary =
        Files.write(
            path.resolve(TEMPORARY_FILE),
            Json.encode(
                Identity.create(
                    FORMAT_VERSION, pairId, serverName, featureLevel, release.version())));
    FileTrees.syncPath(temporary);
    Files.move(temporary, path.resolve(IDENTITY_FILE), StandardCopyOption.ATOMIC_MOVE);
    FileTrees.syncPath(path);
    FileTrees.syncPath(Objects.requireNonNullElse(path.getParent(), path));
  }
}
