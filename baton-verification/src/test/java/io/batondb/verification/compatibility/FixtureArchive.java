package io.batondb.verification.compatibility;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** The zip file of a fixture's data directories, without the ballast, which a start creates. */
final class FixtureArchive {
  private FixtureArchive() {}

  static void pack(Path directory, Path file) throws IOException {
    Files.deleteIfExists(file);
    try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
      copyTree(directory, archive.getPath("/"));
    }
  }

  static void unpack(Path file, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      copyTree(archive.getPath("/"), directory);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Path copy = target.resolve(source.relativize(file).toString());
        if (Files.isDirectory(file)) {
          Files.createDirectories(copy);
        } else if (!file.endsWith("ballast")) {
          Files.copy(file, copy);
        }
      }
    }
  }
}
