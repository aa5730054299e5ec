package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** An open log whose owner thread is the test's thread. */
final class LogDriver implements AutoCloseable {
  static final int SEGMENT_BYTES = 128 << 10;
  static final LogSettings SETTINGS = LogSettings.DEFAULT.withSegmentBytes(SEGMENT_BYTES);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final WriteAheadLog log;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private Throwable failure;
  private int submittedCount;
  private int durableCount;
  private int handOffCount;

  LogDriver(LogDirectory directory) throws IOException {
    this(directory, SETTINGS);
  }

  LogDriver(LogDirectory directory, LogSettings settings) throws IOException {
    log = WriteAheadLog.open(directory, settings, tasks::add, e -> tasks.add(() -> failure = e));
  }

  /** Returns an entry of term 1 whose payload depends on {@code groupId} and {@code index}. */
  static LogEntry createEntry(int groupId, long index, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(31 * index + groupId).nextBytes(payload);
    return new LogEntry(index, 1, LogEntry.Type.COMMAND, payload);
  }

  static LogWrite createAppend(int groupId, long index, int payloadBytes) {
    return new LogWrite(groupId, null, List.of(createEntry(groupId, index, payloadBytes)), null);
  }

  void submitWrite(LogWrite write) {
    int writeNumber = ++submittedCount;
    log.write(write, () -> assertThat(++durableCount).isEqualTo(writeNumber));
  }

  /** Returns false if the log failed first. */
  boolean awaitWrites() {
    return runUntil(() -> durableCount == submittedCount);
  }

  void commitWrite(LogWrite write) {
    submitWrite(write);
    awaitWrites();
    assertThat(failure).isNull();
  }

  /** Commits each entry from {@code fromIndex} to {@code toIndex} as a batch of its own. */
  void commitEntries(int groupId, long fromIndex, long toIndex, int payloadBytes) {
    for (long index = fromIndex; index <= toIndex; index++) {
      commitWrite(createAppend(groupId, index, payloadBytes));
    }
  }

  void commitBase(int groupId, long index) {
    commitWrite(new LogWrite(groupId, new LogPoint(index, 1), List.of(), null));
  }

  /** Returns null if the log failed first. */
  List<LogEntry> readEntries(int groupId, long fromIndex, long toIndex, int maxBytes) {
    AtomicReference<List<LogEntry>> result = new AtomicReference<>();
    log.read(groupId, fromIndex, toIndex, maxBytes, result::set);
    runUntil(() -> result.get() != null);
    return result.get();
  }

  /** Reads the recovered entries of a group, as far as they can be read without a failure. */
  List<LogEntry> readRecoveredEntries(int groupId) {
    RecoveredLog recovered = log.getRecoveredLog(groupId);
    List<LogEntry> entries = new ArrayList<>();
    for (long index = recovered.base().index() + 1; index <= recovered.lastIndex(); ) {
      List<LogEntry> page = readEntries(groupId, index, recovered.lastIndex(), 1 << 20);
      if (page == null) {
        break;
      }
      assertThat(page).isNotEmpty();
      entries.addAll(page);
      index += page.size();
    }
    return entries;
  }

  String describeRecoveredLog(int groupId) {
    return GroupModel.describeLog(log.getRecoveredLog(groupId), readRecoveredEntries(groupId));
  }

  /** Runs callbacks until {@code condition} holds. Returns false if the log failed first. */
  boolean runUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (failure == null && !condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      try {
        Runnable task = tasks.poll(5, TimeUnit.MILLISECONDS);
        if (task != null) {
          handOffCount++;
          task.run();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
    return failure == null;
  }

  Throwable getFailure() {
    return failure;
  }

  int getDurableCount() {
    return durableCount;
  }

  int getHandOffCount() {
    return handOffCount;
  }

  /** Closes the log, and runs the callbacks that it has left behind. */
  @Override
  public void close() {
    log.close();
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }
}
