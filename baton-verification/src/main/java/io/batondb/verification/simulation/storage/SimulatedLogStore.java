package io.batondb.verification.simulation.storage;

import io.batondb.core.port.ServerLog;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One process's write-ahead log, with group commit. */
public final class SimulatedLogStore implements ServerLog {
  private record UnsyncedWrite(LogWrite write, Runnable onDurable, long byteCount) {}

  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final Consumer<LogWrite> onSubmitted;
  private final IntConsumer onPersisted;
  private final DiskImage imageAtStart;
  private final Queue<UnsyncedWrite> unsyncedWrites = new ArrayDeque<>();
  private long pendingBytes;
  private long writeCount;
  private DamageListener damageListener = (_, _) -> {};

  /**
   * {@code onSubmitted} gets each write at once. {@code onPersisted} gets the group of each write
   * that reaches the disk.
   */
  public SimulatedLogStore(
      SimulatedProcess process,
      SimulatedDisk disk,
      Consumer<LogWrite> onSubmitted,
      IntConsumer onPersisted) {
    this.onSubmitted = onSubmitted;
    this.onPersisted = onPersisted;
    this.process = process;
    this.disk = disk;
    imageAtStart = disk.getImage().createBlockImage();
  }

  @Override
  public RecoveredLog getRecoveredLog(int groupId) {
    return imageAtStart.getLog(groupId).recover();
  }

  @Override
  public void write(LogWrite write, Runnable onDurable) {
    onSubmitted.accept(write);
    long byteCount = write.entries().stream().mapToLong(entry -> entry.payload().length).sum();
    pendingBytes += byteCount;
    writeCount++;
    unsyncedWrites.add(new UnsyncedWrite(write, onDurable, byteCount));
    if (unsyncedWrites.size() == 1) {
      startSync();
    }
  }

  private void startSync() {
    int writeCount = unsyncedWrites.size();
    disk.startOperation(
        process,
        () -> {
          if (disk.completeSync()) {
            persistWrites(writeCount);
          }
          if (!unsyncedWrites.isEmpty()) {
            startSync();
          }
        });
  }

  private void persistWrites(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      UnsyncedWrite unsynced = unsyncedWrites.remove();
      LogWrite write = unsynced.write();
      if (write.base() != null
          && write.base().index() > 0
          && !disk.getImage().getLog(write.groupId()).contains(write.base())) {
        disk.recordDiscardedEntries();
      }
      disk.getImage().applyWrite(write);
      onPersisted.accept(write.groupId());
      pendingBytes -= unsynced.byteCount();
      process.execute(unsynced.onDurable());
    }
  }

  @Override
  public void read(
      int groupId, long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    GroupLog log = disk.getImage().getLog(groupId);
    if (fromIndex > toIndex || toIndex > log.getLastIndex()) {
      throw new IllegalArgumentException(
          "fromIndex=%d, toIndex=%d of groupId=%d are not durable: lastIndex=%d"
              .formatted(fromIndex, toIndex, groupId, log.getLastIndex()));
    }
    // A read may be served before or after a concurrent write.
    List<LogEntry> earlyResult =
        process.getRandom().nextBoolean() ? log.readEntries(fromIndex, toIndex, maxBytes) : null;
    disk.startOperation(
        process,
        () -> {
          List<LogEntry> entries =
              earlyResult != null ? earlyResult : log.readEntries(fromIndex, toIndex, maxBytes);
          long damagedIndex = log.findDamagedIndex();
          boolean damaged = entries.stream().anyMatch(entry -> entry.index() == damagedIndex);
          process.execute(() -> {
            if (damaged) {
              damageListener.onDamagedEntry(groupId, damagedIndex);
            }
            onRead.accept(damaged ? List.of() : entries);
          });
        });
  }

  @Override
  public void setDamageListener(DamageListener listener) {
    damageListener = listener;
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  @Override
  public long getWriteCount() {
    return writeCount;
  }

  @Override
  public long getDurableWriteCount() {
    return writeCount - unsyncedWrites.size();
  }

  /**
   * Leaves a random prefix of the unsynced writes on the disk. Call it once the process has ended.
   */
  public void crash() {
    persistWrites(process.getRandom().nextInt(unsyncedWrites.size() + 1));
    unsyncedWrites.clear();
  }

  public boolean hasUnsyncedWrites() {
    return !unsyncedWrites.isEmpty();
  }

  @Override
  public long getDurableSequence() {
    return disk.getImage().getLogSequence();
  }

  @Override
  public long getSizeBytes() {
    return disk.getImage().getLogSizeBytes();
  }

  @Override
  public long getUsableDiskBytes() {
    return disk.getUsableBytes();
  }

  @Override
  public long getFreeDiskBytes() {
    return disk.getUsableBytes();
  }

  /** Every group discards the same share of its entries. */
  @Override
  public Map<Integer, Long> findCompactionTargets(long budgetBytes) {
    disk.recordDiscardedEntries();
    long sizeBytes = Math.max(1, getSizeBytes());
    var targets = new TreeMap<Integer, Long>();
    disk.getImage()
        .getLogs()
        .forEach((groupId, log) ->
            targets.put(
                groupId,
                log.getBaseIndex()
                    + (log.getLastIndex() - log.getBaseIndex())
                        * Math.max(0, sizeBytes - budgetBytes)
                        / sizeBytes));
    return targets;
  }
}
