package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/** A directory in memory that separates the page cache from the disk, and injects faults. */
final class MemoryLogDirectory implements LogDirectory {
  private static final int SECTOR_BYTES = 512;

  private final Random random;
  private final Map<String, Inode> cachedNames = new TreeMap<>();
  private final Map<String, Inode> durableNames = new TreeMap<>();
  private final List<Runnable> unsyncedNameChanges = new ArrayList<>();
  private final AtomicReference<CountDownLatch> nextOpenLatch = new AtomicReference<>();
  private long capacityBytes = 1L << 40;
  private long operationsUntilFault = Long.MAX_VALUE;
  private boolean faultIsCrash;
  private boolean crashed;
  private boolean reportsFullDisk;
  private boolean failNextFileSync;
  private long readBytes;
  private long writtenBytes;
  private int refusedWriteCount;

  private static final class Inode {
    private static final AtomicLong LAST_NUMBER = new AtomicLong();

    final long number = LAST_NUMBER.incrementAndGet();
    byte[] cached = new byte[0];
    byte[] durable = new byte[0];
    final BitSet dirtySectors = new BitSet();
    boolean syncFailed;
    final BitSet unreadableOffsets = new BitSet();

    void flushSector(int sector) {
      int start = sector * SECTOR_BYTES;
      int end = Math.min(start + SECTOR_BYTES, Math.min(cached.length, durable.length));
      if (start < end) {
        System.arraycopy(cached, start, durable, start, end - start);
      }
    }
  }

  MemoryLogDirectory(long seed) {
    random = new Random(seed);
  }

  /** Fails the modification after the next {@code count}; a crash also fails all later ones. */
  synchronized void injectFault(long count, boolean crash) {
    operationsUntilFault = count;
    faultIsCrash = crash;
  }

  synchronized void failNextFileSync() {
    failNextFileSync = true;
  }

  /** Ends the faults of a process. The page cache survives. */
  synchronized void restartProcess() {
    operationsUntilFault = Long.MAX_VALUE;
    crashed = false;
    cachedNames.values().forEach(inode -> inode.syncFailed = false);
  }

  /** Keeps each unsynced sector, file size and name change with {@code keepProbability}. */
  synchronized void losePower(double keepProbability) {
    unsyncedNameChanges.removeIf(_ -> random.nextDouble() >= keepProbability);
    syncNames();
    cachedNames.clear();
    cachedNames.putAll(durableNames);
    for (Inode inode : cachedNames.values()) {
      if (random.nextDouble() < keepProbability) {
        inode.durable = Arrays.copyOf(inode.durable, inode.cached.length);
      }
      flushSectors(inode, keepProbability);
      inode.cached = inode.durable.clone();
    }
    restartProcess();
  }

  private void flushSectors(Inode inode, double probability) {
    inode.dirtySectors.stream()
        .filter(_ -> random.nextDouble() < probability)
        .forEach(inode::flushSector);
    inode.dirtySectors.clear();
  }

  private void syncNames() {
    unsyncedNameChanges.forEach(Runnable::run);
    unsyncedNameChanges.clear();
  }

  /** Replaces the contents of a file, in the page cache and on the disk. */
  synchronized void editFile(String name, UnaryOperator<byte[]> editor) {
    Inode inode = cachedNames.get(name);
    inode.cached = editor.apply(inode.cached.clone());
    inode.durable = inode.cached.clone();
  }

  synchronized void flipBit(String name, int offset) {
    editFile(
        name,
        bytes -> {
          bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          return bytes;
        });
  }

  /** Fails each read that includes {@code offset}, like a bad sector, until it is overwritten. */
  synchronized void failReads(String name, int offset) {
    cachedNames.get(name).unreadableOffsets.set(offset);
  }

  synchronized byte[] readFile(String name) {
    return cachedNames.get(name).cached.clone();
  }

  synchronized List<String> listSegments() {
    return Segment.parseNumbers(listFiles()).stream().map(Segment::formatFileName).toList();
  }

  synchronized void limitFreeSpace(long freeBytes) {
    capacityBytes += freeBytes - computeFreeBytes();
  }

  /** Reports no usable space, but accepts writes. */
  synchronized void reportFullDisk() {
    reportsFullDisk = true;
  }

  synchronized int getRefusedWriteCount() {
    return refusedWriteCount;
  }

  synchronized long getReadBytes() {
    return readBytes;
  }

  synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  private void beginModification() throws IOException {
    if (crashed || operationsUntilFault-- == 0) {
      crashed = faultIsCrash;
      throw new IOException("injected fault");
    }
  }

  @Override
  public String getPath(String name) {
    return "memory/" + name;
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(cachedNames.keySet());
  }

  @Override
  public LogFile openForReading(String name) throws IOException {
    CountDownLatch latch = nextOpenLatch.getAndSet(null);
    try {
      if (latch != null) {
        latch.await();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    return openExistingFile(name);
  }

  /** Makes the next {@link #openForReading} wait for {@code latch}. */
  void delayNextOpenForReading(CountDownLatch latch) {
    nextOpenLatch.set(latch);
  }

  /** Returns whether an open has reached the latch of {@link #delayNextOpenForReading}. */
  boolean isOpenDelayed() {
    return nextOpenLatch.get() == null;
  }

  private synchronized LogFile openExistingFile(String name) throws IOException {
    if (!cachedNames.containsKey(name)) {
      throw new NoSuchFileException(getPath(name));
    }
    return new MemoryFile(getPath(name), cachedNames.get(name));
  }

  @Override
  public synchronized LogFile openForWriting(String name) throws IOException {
    if (!cachedNames.containsKey(name)) {
      beginModification();
      Inode inode = new Inode();
      cachedNames.put(name, inode);
      unsyncedNameChanges.add(() -> durableNames.put(name, inode));
    }
    return openForReading(name);
  }

  @Override
  public synchronized void rename(String sourceName, String targetName) throws IOException {
    beginModification();
    Inode inode = Objects.requireNonNull(cachedNames.remove(sourceName));
    cachedNames.put(targetName, inode);
    unsyncedNameChanges.add(() -> {
      durableNames.remove(sourceName);
      durableNames.put(targetName, inode);
    });
  }

  @Override
  public synchronized void delete(String name) throws IOException {
    beginModification();
    cachedNames.remove(name);
    unsyncedNameChanges.add(() -> durableNames.remove(name));
  }

  @Override
  public synchronized void sync() throws IOException {
    beginModification();
    syncNames();
  }

  @Override
  public synchronized byte[] readFileIdentity(String name) {
    return ByteBuffer.allocate(Long.BYTES).putLong(cachedNames.get(name).number).array();
  }

  @Override
  public long readModifiedMillis(String name) {
    return System.currentTimeMillis();
  }

  @Override
  public synchronized long getUsableBytes() {
    return reportsFullDisk ? 0 : computeFreeBytes();
  }

  private long computeFreeBytes() {
    return capacityBytes - cachedNames.values().stream().mapToLong(i -> i.cached.length).sum();
  }

  @Override
  public void close() {}

  private final class MemoryFile implements LogFile {
    private final Object lock = MemoryLogDirectory.this;
    private final String path;
    private final Inode inode;

    MemoryFile(String path, Inode inode) {
      this.path = path;
      this.inode = inode;
    }

    @Override
    public String getPath() {
      return path;
    }

    @Override
    public long getSize() {
      synchronized (lock) {
        return inode.cached.length;
      }
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      synchronized (lock) {
        if (!inode
            .unreadableOffsets
            .get((int) offset, (int) offset + target.remaining())
            .isEmpty()) {
          throw new IOException("Input/output error");
        }
        if (offset < inode.cached.length) {
          int byteCount = Math.min(target.remaining(), inode.cached.length - (int) offset);
          target.put(inode.cached, (int) offset, byteCount);
          readBytes += byteCount;
        }
      }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      synchronized (lock) {
        assertThat((offset | source.remaining()) % Frame.BLOCK_BYTES).isZero();
        assertThat(source.alignmentOffset(source.position(), Frame.BLOCK_BYTES)).isZero();
        beginModification();
        int end = (int) offset + source.remaining();
        if (end - inode.cached.length > computeFreeBytes()) {
          refusedWriteCount++;
          throw new IOException("No space left on device");
        }
        if (end > inode.cached.length) {
          inode.cached = Arrays.copyOf(inode.cached, end);
        }
        inode.unreadableOffsets.clear((int) offset, end);
        writtenBytes += source.remaining();
        source.get(inode.cached, (int) offset, source.remaining());
        inode.dirtySectors.set((int) offset / SECTOR_BYTES, end / SECTOR_BYTES);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (lock) {
        beginModification();
        inode.cached = Arrays.copyOf(inode.cached, (int) Math.min(size, inode.cached.length));
      }
    }

    /** As on Linux, a failure leaves the pages readable and clean, whether written or not. */
    @Override
    public void sync() throws IOException {
      synchronized (lock) {
        assertThat(inode.syncFailed).as("an earlier sync of %s failed", path).isFalse();
        try {
          if (failNextFileSync) {
            failNextFileSync = false;
            throw new IOException("injected sync failure");
          }
          beginModification();
        } catch (IOException e) {
          if (!crashed) {
            inode.syncFailed = true;
            flushSectors(inode, 0.5);
          }
          throw e;
        }
        inode.durable = Arrays.copyOf(inode.durable, inode.cached.length);
        flushSectors(inode, 1);
      }
    }

    @Override
    public void close() {}
  }
}
