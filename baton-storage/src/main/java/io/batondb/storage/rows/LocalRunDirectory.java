package io.batondb.storage.rows;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the local file system, which is locked until it is closed. */
final class LocalRunDirectory implements RunDirectory {
  private static final String LOCK_FILE = "runs.lock";

  /** The JDK copies each transfer through a native buffer, and keeps that for the thread's life. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel lockChannel;
  private final DirectIo directIo;

  LocalRunDirectory(Path path) throws IOException {
    this.path = path;
    directIo = new DirectIo(path);
    lockChannel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
    if (!tryLock()) {
      lockChannel.close();
      throw new IOException("another server holds the lock of directory=" + path);
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public OpenFile createFile(String name) throws IOException {
    return new LocalFile(
        path.resolve(name),
        FileChannel.open(path.resolve(name), CREATE, TRUNCATE_EXISTING, READ, WRITE),
        directIo);
  }

  @Override
  public OpenFile openFile(String name) throws IOException {
    return new LocalFile(path.resolve(name), FileChannel.open(path.resolve(name)), directIo);
  }

  @Override
  public OpenFile openFileForWriting(String name) throws IOException {
    return new LocalFile(
        path.resolve(name), FileChannel.open(path.resolve(name), READ, WRITE), directIo);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    Files.move(path.resolve(sourceName), path.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    FileTrees.syncPath(path);
  }

  @Override
  public long getUsableBytes() {
    return path.toFile().getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private record LocalFile(Path path, FileChannel channel, DirectIo directIo) implements OpenFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      long position = offset;
      while (target.hasRemaining()) {
        int byteCount = channel.read(sliceTransfer(target), position);
        if (byteCount < 0) {
          return;
        }
        target.position(target.position() + byteCount);
        position += byteCount;
      }
    }

    @Override
    public void readUncached(ByteBuffer target, long offset) throws IOException {
      long position = offset;
      for (int byteCount = 1; byteCount > 0 && target.hasRemaining(); position += byteCount) {
        byteCount = directIo.readBytes(path, target, position);
      }
      read(target, position);
    }

    /** The mapping is never accessed, so it takes no page fault. */
    @Override
    public boolean isCached(long offset, long length) {
      try (Arena arena = Arena.ofConfined()) {
        // A mapping beyond the end would extend the file.
        return offset + length <= channel.size()
            && channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).isLoaded();
      } catch (IOException | UnsupportedOperationException _) {
        return false;
      }
    }

    @Override
    public void prefetch(long offset, int length) {
      ReadAdvice.prefetchBytes(path, offset, length);
    }

    @Override
    public int write(ByteBuffer source, long offset) throws IOException {
      int byteCount = channel.write(sliceTransfer(source), offset);
      source.position(source.position() + byteCount);
      return byteCount;
    }

    @Override
    public int writeUncached(ByteBuffer source, long offset) throws IOException {
      int byteCount = directIo.writeBytes(path, source, offset);
      return byteCount > 0 ? byteCount : write(source, offset);
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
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
