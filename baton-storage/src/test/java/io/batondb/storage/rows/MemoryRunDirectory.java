package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A directory in memory that can lose its power, run out of space, and flip bits. */
final class MemoryRunDirectory implements RunDirectory {
  private Map<String, Content> files = new TreeMap<>();
  private Map<String, Content> durableFiles = new TreeMap<>();

  /** Each may reach the disk without the others. */
  private final List<Consumer<Map<String, Content>>> unsyncedChanges = new ArrayList<>();

  private long capacityBytes = Long.MAX_VALUE;
  private long operationsUntilPowerLoss = Long.MAX_VALUE;
  private long readCount;
  private long uncachedReadCount;
  private long prefetchCount;
  private volatile Runnable writeListener = () -> {};

  private Runnable operationListener = () -> {};

  private static final class Content {
    byte[] data = new byte[0];
    int length;
    int syncedLength;
  }

  synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  /** {@code listener} runs after each write, on the writer's thread and without the monitor. */
  void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  /** {@code listener} runs with the monitor, before each change that precedes the power loss. */
  synchronized void setOperationListener(Runnable listener) {
    operationListener = listener;
  }

  synchronized long getUsedBytes() {
    return files.values().stream().mapToLong(content -> content.length).sum();
  }

  synchronized long getReadCount() {
    return readCount;
  }

  /** Returns the part of {@link #getReadCount} that has bypassed the page cache. */
  synchronized long getUncachedReadCount() {
    return uncachedReadCount;
  }

  synchronized long getPrefetchCount() {
    return prefetchCount;
  }

  /** Makes every change fail after {@code operationCount} further ones. */
  synchronized void schedulePowerLoss(long operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  /** Keeps what was synced, and any part of the rest, whose bytes may be wrong. */
  synchronized void restorePower(SplittableRandom random) {
    unsyncedChanges.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
    files = new TreeMap<>(durableFiles);
    for (Content content : files.values()) {
      content.length = random.nextInt(content.syncedLength, content.length + 1);
      Arrays.fill(content.data, content.syncedLength, content.length, (byte) random.nextInt());
      content.syncedLength = content.length;
    }
    operationsUntilPowerLoss = Long.MAX_VALUE;
  }

  /** Flips one bit of any file that is not empty. */
  synchronized void flipBit(SplittableRandom random) {
    List<Content> contents = files.values().stream().filter(content -> content.length > 0).toList();
    Content content = contents.get(random.nextInt(contents.size()));
    content.data[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  synchronized void flipBit(String name, int offset) {
    files.get(name).data[offset] ^= 1;
  }

  /** Returns whether any file has {@code bytes}. */
  synchronized boolean containsBytes(byte[] bytes) {
    for (Content content : files.values()) {
      for (int offset = 0; offset + bytes.length <= content.length; offset++) {
        if (Arrays.equals(content.data, offset, offset + bytes.length, bytes, 0, bytes.length)) {
          return true;
        }
      }
    }
    return false;
  }

  private void requirePower() throws IOException {
    if (operationsUntilPowerLoss-- <= 0) {
      throw new IOException("injected power loss");
    }
    operationListener.run();
  }

  private void applyChange(Consumer<Map<String, Content>> change) throws IOException {
    requirePower();
    change.accept(files);
    unsyncedChanges.add(change);
  }

  @Override
  public synchronized OpenFile createFile(String name) throws IOException {
    var content = new Content();
    applyChange(entries -> entries.put(name, content));
    return new MemoryFile(content);
  }

  @Override
  public synchronized OpenFile openFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      throw new NoSuchFileException(name);
    }
    return new MemoryFile(files.get(name));
  }

  @Override
  public OpenFile openFileForWriting(String name) throws IOException {
    return openFile(name);
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized void renameFile(String sourceName, String targetName) throws IOException {
    Content content = files.get(sourceName);
    applyChange(entries -> {
      entries.remove(sourceName);
      entries.put(targetName, content);
    });
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    applyChange(entries -> entries.remove(name));
  }

  @Override
  public synchronized void sync() throws IOException {
    requirePower();
    durableFiles = new TreeMap<>(files);
    unsyncedChanges.clear();
  }

  @Override
  public synchronized long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public void close() {}

  private final class MemoryFile implements OpenFile {
    private final Content content;
    private volatile boolean closed;

    MemoryFile(Content content) {
      this.content = content;
    }

    @Override
    public long getSize() {
      synchronized (MemoryRunDirectory.this) {
        return content.length;
      }
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      synchronized (MemoryRunDirectory.this) {
        if (closed) {
          throw new ClosedChannelException();
        }
        readCount++;
        int start = (int) Math.min(offset, content.length);
        target.put(content.data, start, Math.min(target.remaining(), content.length - start));
      }
    }

    @Override
    public void readUncached(ByteBuffer target, long offset) throws IOException {
      synchronized (MemoryRunDirectory.this) {
        read(target, offset);
        uncachedReadCount++;
      }
    }

    @Override
    public void prefetch(long offset, int length) {
      synchronized (MemoryRunDirectory.this) {
        prefetchCount++;
      }
    }

    @Override
    public int write(ByteBuffer source, long offset) throws IOException {
      int length = appendBytes(source, offset);
      writeListener.run();
      return length;
    }

    private int appendBytes(ByteBuffer source, long offset) throws IOException {
      synchronized (MemoryRunDirectory.this) {
        requirePower();
        int length = (int) Math.min(source.remaining(), getUsableBytes());
        if (length == 0) {
          throw new IOException("No space left on device");
        }
        content.length = Math.max(content.length, (int) offset + length);
        content.syncedLength = Math.min(content.syncedLength, (int) offset);
        if (content.data.length < content.length) {
          content.data = Arrays.copyOf(content.data, content.length * 3 / 2);
        }
        source.get(content.data, (int) offset, length);
        return length;
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryRunDirectory.this) {
        requirePower();
        content.syncedLength = content.length;
      }
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
