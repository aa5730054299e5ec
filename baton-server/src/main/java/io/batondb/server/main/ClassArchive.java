package io.batondb.server.main;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Chooses the class data archive that shortens a server's start. A server without one records the
 * classes that it loads, for {@link ClassArchiveWriter}. See journal/restart-storm.md.
 */
final class ClassArchive {
  static final String ARCHIVE_PROPERTY = "batondb.classArchive";
  static final String CLASS_LIST_OPTION = "-XX:DumpLoadedClassList=";

  private static final String PREFIX = "server-classes-";
  private static final String ARCHIVE_SUFFIX = ".jsa";

  /** The JVM that writes an archive needs about 400 MiB beside the server. */
  private static final long MIN_MEMORY_BYTES = 4L << 30;

  /** Leaves the files of another server that shares the directory, while it needs them. */
  static final Duration TEMPORARY_FILE_RETENTION = ClassArchiveWriter.DEFAULT_DELAY.multipliedBy(2);

  private static final Duration UNUSED_ARCHIVE_RETENTION = Duration.ofDays(7);

  private static final Pattern CONFLICTING_OPTION =
      Pattern.compile("-Xshare.*|-XX:[+-]?(AOT|Shared|Archive|DumpLoaded).*");

  private ClassArchive() {}

  /**
   * Returns the options to add to {@code jvmOptions}, which are none if no archive can be used or
   * written in {@code directory}.
   */
  static List<String> createOptions(
      Path directory, String classPath, List<String> jvmOptions, long memoryBytes) {
    // bin/baton splits the options at whitespace.
    if (memoryBytes < MIN_MEMORY_BYTES
        || directory.toString().chars().anyMatch(Character::isWhitespace)
        || jvmOptions.stream().anyMatch(CONFLICTING_OPTION.asMatchPredicate())) {
      return List.of();
    }
    String name = PREFIX + computeKey(classPath, jvmOptions, memoryBytes);
    Path archive = directory.resolve(name + ARCHIVE_SUFFIX);
    if (Files.isReadable(archive)) {
      // The JVM ignores an archive whose checksum is wrong.
      return List.of("-XX:SharedArchiveFile=" + archive, "-XX:+VerifySharedSpaces");
    }
    deleteOldFiles(directory);
    Path classList =
        directory.resolve("%s-%08x.list".formatted(name, ThreadLocalRandom.current().nextInt()));
    try {
      Files.createFile(classList);
    } catch (IOException _) {
      return List.of();
    }
    return List.of(CLASS_LIST_OPTION + classList, "-D" + ARCHIVE_PROPERTY + "=" + archive);
  }

  /** Covers all that makes the JVM reject an archive, which would then never be replaced. */
  private static String computeKey(String classPath, List<String> jvmOptions, long memoryBytes) {
    var inputs = new StringBuilder(jvmOptions.toString()).append(memoryBytes >> 30);
    String modules = Path.of(System.getProperty("java.home"), "lib", "modules").toString();
    for (String entry : (modules + File.pathSeparator + classPath).split(File.pathSeparator, -1)) {
      var file = new File(entry);
      inputs.append(List.of(entry, file.length(), file.lastModified()));
    }
    var checksum = new CRC32C();
    checksum.update(inputs.toString().getBytes(StandardCharsets.UTF_8));
    return "%08x".formatted(checksum.getValue());
  }

  /** A file that cannot be deleted stays until the next attempt. */
  private static void deleteOldFiles(Path directory) {
    File[] files = directory.toFile().listFiles((_, name) -> name.startsWith(PREFIX));
    for (File file : Objects.requireNonNullElse(files, new File[0])) {
      Duration retention =
          file.getName().endsWith(ARCHIVE_SUFFIX)
              ? UNUSED_ARCHIVE_RETENTION
              : TEMPORARY_FILE_RETENTION;
      if (System.currentTimeMillis() - file.lastModified() > retention.toMillis()) {
        file.delete();
      }
    }
  }
}
