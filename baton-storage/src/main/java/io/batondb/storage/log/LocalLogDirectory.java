package io.batondb.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system, locked against other users until it is closed. */
final class LocalLogDirectory implements LogDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalLogDirectory.class);
  private static final String LOCK_FILE = "lock";
  private static final String PROBE_FILE = "probe";
  private static final Set<OpenOption> BUFFERED_OPTIONS = Set.of(CREATE, WRITE);

  /** Closing any descriptor of a file drops its POSIX lock, so a process opens it only once. */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileStore fileStore;
  private final FileChannel lockFile;
  private final Set<OpenOption> writeOptions;

  private LocalLogDirectory(Path path, boolean directIo) throws IOException {
    this.path = path;
    this.fileStore = Files.getFileStore(path);
    this.lockFile = lockDirectory(path);
    this.writeOptions = directIo ? probeDirectOptions(path) : BUFFERED_OPTIONS;
  }

  /** Creates {@code directory} if necessary, and locks it. */
  static LocalLogDirectory open(Path directory, boolean directIo) throws IOException {
    createDirectories(directory.toAbsolutePath());
    Path path = directory.toRealPath();
    if (!OPEN_DIRECTORIES.add(path)) {
      throw new IOException("log directory=" + path + " is already open in this process");
    }
    try {
      return new LocalLogDirectory(path, directIo);
    } catch (IOException | RuntimeException e) {
      OPEN_DIRECTORIES.remove(path);
      throw e;
    }
  }

  private static void createDirectories(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(parent)) {
      createDirectories(parent);
    }
    Files.createDirectories(path);
    FileTrees.syncPath(parent);
  }

  private static FileChannel lockDirectory(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("log directory=" + path + " is locked by another process");
      }
      // Its change time must survive a power loss: see readFileIdentity.
      channel.force(true);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns the options for direct writes if one succeeds in {@code path}. */
  private static Set<OpenOption> probeDirectOptions(Path path) {
    try {
      // javac warns about any reference to this class of jdk.unsupported, with no way to suppress
      // it.
      Object direct =
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      Set<OpenOption> options = Set.of(CREATE, WRITE, (OpenOption) direct);
      try (FileChannel channel = FileChannel.open(path.resolve(PROBE_FILE), options)) {
        Files.delete(path.resolve(PROBE_FILE));
        channel.write(Frame.allocateAligned(Frame.BLOCK_BYTES), 0);
      }
      return options;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      LOGGER.info(
          "Using buffered writes: direct I/O in directory={} failed with {}", path, e.toString());
      return BUFFERED_OPTIONS;
    }
  }

  @Override
  public String getPath(String name) {
    return path.resolve(name).toString();
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public LogFile openForReading(String name) throws IOException {
    return new LocalFile(getPath(name), FileChannel.open(path.resolve(name), READ));
  }

  @Override
  public LogFile openForWriting(String name) throws IOException {
    return new LocalFile(getPath(name), FileChannel.open(path.resolve(name), writeOptions));
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    Files.move(path.resolve(sourceName), path.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    FileTrees.syncPath(path);
  }

  /**
   * The birth time tells the file from a later one that reuses its inode. A copy over the existing
   * files keeps both, but sets the change time of the lock file, which the log never writes. The
   * device number is omitted, because a reboot may change it.
   */
  @Override
  public byte[] readFileIdentity(String name) throws IOException {
    Map<String, Object> file = Files.readAttributes(path.resolve(name), "unix:ino,creationTime");
    Object lockChangeTime = Files.getAttribute(path.resolve(LOCK_FILE), "unix:ctime");
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong((Long) Objects.requireNonNull(file.get("ino")))
        .putLong(((FileTime) Objects.requireNonNull(file.get("creationTime"))).to(NANOSECONDS))
        .putLong(((FileTime) lockChangeTime).to(NANOSECONDS))
        .array();
  }

  @Override
  public long readModifiedMillis(String name) throws IOException {
    return Files.getLastModifiedTime(Path.of(getPath(name))).toMillis();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    try {
      lockFile.close();
    } finally {
      OPEN_DIRECTORIES.remove(path);
    }
  }

  private record LocalFile(String path, FileChannel channel) implements LogFile {
    /** Bounds the temporary direct buffer that the JDK keeps for reads into heap buffers. */
    private static final int MAX_READ_BYTES = 1 << 20;

    @Override
    public String getPath() {
      return path;
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      int limit = target.limit();
      int byteCount = 0;
      for (long next = offset; byteCount >= 0 && target.hasRemaining(); next += byteCount) {
        target.limit(Math.min(limit, target.position() + MAX_READ_BYTES));
        byteCount = channel.read(target, next);
        target.limit(limit);
      }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      long next = offset;
      while (source.hasRemaining()) {
        next += channel.write(source, next);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
