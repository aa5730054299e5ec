package io.batondb.verification.process;

import io.batondb.protocol.Json;
import io.batondb.server.config.ConfigFiles;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.ServerConfig;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The data directory of one server, which must not be running when its files are changed. */
public record Disk(ProcessDeployment deployment, String server) {
  /**
   * The size of a log frame's header. The damage then begins in the checksummed body of a segment's
   * first frame, which may have as few as 12 bytes; the padding behind it is not checked. A file of
   * the row store is damaged at the same offset.
   */
  private static final int DAMAGE_OFFSET = 36;

  private static final int DAMAGE_BYTES = 256;
  private static final int BLOCK_BYTES = 4096;
  private static final int TORN_BYTES = 20;
  private static final int KIND_OFFSET = 6;
  private static final short BATCH_KIND = 1;

  /** The magic, version, kind and salt, which all batches of a segment share. */
  private static final int FRAME_PREFIX_BYTES = 16;

  private static final int LARGE_FILE_BYTES = 256 << 10;

  public Path getPath() throws IOException {
    return Path.of(deployment.getProcesses().getProcess(server).dataDirectory());
  }

  public void erase() throws IOException {
    deployment.logEvent("erasing the disk of " + server);
    FileTrees.deleteTree(getPath());
  }

  /** Copies the directory for {@link #restoreBackup}. */
  public void createBackup() throws IOException {
    Path source = getPath();
    for (Path file : FileTrees.listTree(source)) {
      Files.copy(file, getBackupPath().resolve(source.relativize(file)));
    }
  }

  public void restoreBackup() throws IOException {
    deployment.logEvent("restoring the old disk of " + server);
    FileTrees.deleteTree(getPath());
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

  /**
   * Leaves the start of an unfinished write behind the last frame of a segment that was never
   * recycled.
   */
  public void tearLogTail() throws IOException {
    Path segment = listLogSegments().getLast();
    byte[] bytes = Files.readAllBytes(segment);
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    try (var channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.write(
          ByteBuffer.wrap(bytes, 0, TORN_BYTES),
          Math.ceilDiv(end, BLOCK_BYTES) * (long) BLOCK_BYTES);
    }
  }

  /** Flips one bit in the body of the log's last batch. */
  public void flipBitInLastBatch() throws IOException {
    Path segment = listLogSegments().getLast();
    byte[] bytes = Files.readAllBytes(segment);
    byte[] prefix =
        ByteBuffer.wrap(Arrays.copyOf(bytes, FRAME_PREFIX_BYTES))
            .putShort(KIND_OFFSET, BATCH_KIND)
            .array();
    int offset = bytes.length - BLOCK_BYTES;
    while (!Arrays.equals(bytes, offset, offset + prefix.length, prefix, 0, prefix.length)) {
      offset -= BLOCK_BYTES;
    }
    flipBit(segment, (long) offset + DAMAGE_OFFSET);
  }

  /** Returns the row files that consist mostly of rows, sorted by name. */
  public List<Path> listLargeRowFiles() throws IOException {
    try (Stream<Path> files = Files.list(getPath().resolve("rows"))) {
      return files
          .filter(
              file -> file.toString().endsWith(".run") && file.toFile().length() > LARGE_FILE_BYTES)
          .sorted()
          .toList();
    }
  }

  /** Flips one bit of {@code file}, which its server may have open. */
  public static void flipBit(Path file, long offset) throws IOException {
    try (var contents = new RandomAccessFile(file.toFile(), "rw")) {
      contents.seek(offset);
      int value = contents.read();
      contents.seek(offset);
      contents.write(value ^ 1);
    }
  }

  public List<Path> listLogSegments() throws IOException {
    try (Stream<Path> files = Files.list(getPath().resolve("log"))) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }

  /** Makes every further file write of the running server fail. Needs Linux's {@code prlimit}. */
  public void failWrites() throws IOException, InterruptedException {
    deployment.logEvent("failing the writes of " + server);
    String pid = String.valueOf(deployment.getProcesses().getProcess(server).pid());
    int exitStatus = new ProcessBuilder("prlimit", "--fsize=1", "--pid", pid).start().waitFor();
    if (exitStatus != 0) {
      throw new IOException("prlimit returned exitStatus=%d for pid=%s".formatted(exitStatus, pid));
    }
  }

  /** Sets a number in the server's configuration file, for its next start. */
  public void setLimit(String key, long byteCount) throws IOException {
    Path file = getPath().resolveSibling("config.yaml");
    var lines = new ArrayList<>(Files.readAllLines(file));
    lines.removeIf(line -> line.startsWith(key + ":"));
    lines.add(key + ": " + byteCount);
    Files.write(file, lines);
  }

  /**
   * Returns a new file in {@code outputDirectory} that names the server's role store to a command.
   */
  public Path writePairConfig(Path outputDirectory) throws IOException {
    ServerConfig config =
        ConfigFiles.read(getPath().resolveSibling("config.yaml"), ServerConfig.class);
    var entry = new PairConfig.Server(server, "east", null, config.address(), config.httpAddress());
    var pair =
        new PairConfig(
            "local", "east", null, config.roleStore(), List.of(entry), config.addressMap());
    return Files.write(outputDirectory.resolve("role-store-pair.yaml"), Json.encode(pair));
  }

  /** Returns the files of {@code subdirectory}, sorted by name. */
  private List<Path> listFiles(String subdirectory) throws IOException {
    return FileTrees.listTree(getPath().resolve(subdirectory)).stream()
        .filter(Files::isRegularFile)
        .sorted()
        .toList();
  }

  private Path getBackupPath() throws IOException {
    return getPath().resolveSibling("backup");
  }
}
