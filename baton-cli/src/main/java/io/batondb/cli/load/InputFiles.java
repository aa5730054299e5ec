package io.batondb.cli.load;

import io.batondb.format.ReadOptions;
import io.batondb.protocol.BatonException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files of a load, and how to read them.
 *
 * @param paths in load order; {@link #STANDARD_INPUT} and pipes can be read only once
 * @param onWarning is called on the reading thread, at the end of a file that is ambiguous or has
 *     no rows
 */
public record InputFiles(List<Path> paths, ReadOptions options, Consumer<String> onWarning) {
  public static final Path STANDARD_INPUT = Path.of("-");

  /** Checks that every file can be opened, so that a mistyped name does not stop a load halfway. */
  public InputFiles {
    paths = List.copyOf(paths);
    paths.stream().filter(path -> !path.equals(STANDARD_INPUT)).forEach(InputFiles::validatePath);
  }

  private static void validatePath(Path path) {
    if (!Files.exists(path)) {
      throw BatonException.invalid("%s: no such file", path);
    } else if (Files.isDirectory(path)) {
      throw BatonException.invalid(
          "%s is a directory; expected a file. For all files in it, such as those of dsbulk unload, pass %s",
          path, path.resolve("*"));
    } else if (!Files.isReadable(path)) {
      throw BatonException.invalid("%s: permission denied", path);
    }
  }

  boolean isRereadable() {
    return paths.stream()
        .allMatch(path -> !path.equals(STANDARD_INPUT) && Files.isRegularFile(path));
  }

  /** Returns the total size on disk, or 0 if an input is a pipe. */
  long computeByteCount() {
    return isRereadable() ? paths.stream().mapToLong(path -> path.toFile().length()).sum() : 0;
  }

  InputStream openFile(int index) throws IOException {
    Path path = paths.get(index);
    return path.equals(STANDARD_INPUT) ? System.in : new FileInputStream(path.toFile());
  }

  String getName(int index) {
    return paths.get(index).equals(STANDARD_INPUT) ? "stdin" : paths.get(index).toString();
  }
}
