package io.batondb.storage.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The file operations that {@link Files} lacks. */
public final class FileTrees {
  private FileTrees() {}

  /**
   * Calls fsync on {@code path}. For a directory, that makes its entries durable, but not their
   * contents.
   */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Returns {@code root} and everything below it, each directory before its entries. */
  public static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }

  /** Deletes {@code root}, if it exists, and everything below it. It follows no symbolic links. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }
}
