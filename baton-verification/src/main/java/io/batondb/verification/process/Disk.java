package io.batondb.verification.process;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The data directory of one server, which must not be running when it is changed. */
public record Disk(ProcessDeployment deployment, String server) {
  private static final int DAMAGE_OFFSET = 64;
  private static final int DAMAGE_BYTES = 256;

  public Path getPath() throws IOException {
    return Path.of(deployment.getProcesses().getProcess(server).dataDirectory());
  }

  public void erase() throws IOException {
    deployment.logEvent("erasing the disk of " + server);
    deleteTree(getPath());
  }

  /** Copies the directory for {@link #restoreBackup}. */
  public void createBackup() throws IOException {
    Path source = getPath();
    for (Path file : listTree(source)) {
      Files.copy(file, getBackupPath().resolve(source.relativize(file)));
    }
  }

  public void restoreBackup() throws IOException {
    deployment.logEvent("restoring the old disk of " + server);
    deleteTree(getPath());
    Files.move(getBackupPath(), getPath());
  }

  /**
   * Inverts bytes near the start of each file of {@code subdirectory}, {@code log} or {@code rows}.
   */
  public void corrupt(String subdirectory) throws IOException {
    deployment.logEvent("corrupting directory=%s of %s".formatted(subdirectory, server));
    for (Path file : listFiles(subdirectory)) {
      try (var channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        var bytes = ByteBuffer.allocate(DAMAGE_BYTES);
        channel.read(bytes, DAMAGE_OFFSET);
        bytes.flip();
        for (int index = 0; index < bytes.limit(); index++) {
          bytes.put(index, (byte) ~bytes.get(index));
        }
        channel.write(bytes, DAMAGE_OFFSET);
      }
    }
  }

  /** Returns the files of {@code subdirectory}, sorted by name. */
  public List<Path> listFiles(String subdirectory) throws IOException {
    return listTree(getPath().resolve(subdirectory)).stream()
        .filter(Files::isRegularFile)
        .sorted()
        .toList();
  }

  private Path getBackupPath() throws IOException {
    return getPath().resolveSibling("backup");
  }

  private static void deleteTree(Path directory) throws IOException {
    for (Path file : listTree(directory).reversed()) {
      Files.delete(file);
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.toList();
    }
  }
}
