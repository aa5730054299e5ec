package io.batondb.verification.simulation.storage;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Received runs, whose rows take disk space. */
final class SimulatedRunImport implements RunImport {
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final BiConsumer<Integer, List<StoredRow>> addRows;
  private final ImportedRuns files;
  private final int interruptedSenderId;
  private final Queue<Runnable> pendingCallbacks = new ArrayDeque<>();
  private @Nullable List<RunInfo> syncedRuns;
  private boolean verified;
  private boolean closed;

  /** {@code addRows} writes rows to an empty keyspace. */
  SimulatedRunImport(
      SimulatedProcess process,
      SimulatedDisk disk,
      ImportedRuns files,
      BiConsumer<Integer, List<StoredRow>> addRows) {
    this.process = process;
    this.disk = disk;
    this.files = files;
    this.addRows = addRows;
    interruptedSenderId = files.senderId;
    verified = interruptedSenderId == 0;
  }

  @Override
  public boolean isValid(RunInfo run) {
    return SimulatedRuns.isValid(run);
  }

  @Override
  public long estimateDiskBytes(RunInfo run) {
    return SimulatedRuns.getRowCount(run) * disk.getRowBytes();
  }

  @Override
  public int getInterruptedSenderId() {
    return interruptedSenderId;
  }

  @Override
  public void recoverRuns(
      List<RunInfo> runs, Consumer<List<RunInfo.Prefix>> onRecovered, Runnable onDiskFull) {
    if (verified) {
      throw new IllegalStateException("the import was not interrupted, or is recovered");
    }
    retainRuns(files.senderId, runs.stream().map(RunInfo::id).collect(Collectors.toSet()));
    var prefixes = new ArrayList<RunInfo.Prefix>();
    for (RunInfo run : runs) {
      ByteBuf data = findBytes(run);
      if (data != null && (isIncomplete(run) || isIntact(run))) {
        prefixes.add(new RunInfo.Prefix(run, data.readableBytes()));
      } else {
        files.bytesByRun.remove(run.id());
      }
    }
    completeInOrder(() -> {
      verified = true;
      onRecovered.accept(prefixes);
    });
  }

  private @Nullable ByteBuf findBytes(RunInfo run) {
    ImportedRuns.Bytes bytes = files.bytesByRun.get(run.id());
    return bytes == null ? null : bytes.data();
  }

  private byte[] getBytes(RunInfo run) {
    return ByteBufUtil.getBytes(Objects.requireNonNull(findBytes(run)));
  }

  private boolean isIncomplete(RunInfo run) {
    return files.incompleteRun != null && files.incompleteRun.id() == run.id();
  }

  private boolean isIntact(RunInfo run) {
    return SimulatedRuns.isIntact(run, getBytes(run));
  }

  private void requireVerified() {
    if (!verified) {
      throw new IllegalStateException("the interrupted import is not recovered");
    }
  }

  @Override
  public void appendBytes(
      List<RunInfo.Slice> slices, byte[] data, Consumer<List<Long>> onStored, Runnable onDiskFull) {
    requireVerified();
    var corruptIds = new ArrayList<Long>();
    int offset = 0;
    for (RunInfo.Slice slice : slices) {
      RunInfo run = slice.run();
      if (slice.offset() == 0) {
        files.startRun(run);
      }
      ByteBuf stored = findBytes(run);
      if (stored == null || !isIncomplete(run) || stored.readableBytes() != slice.offset()) {
        throw new IllegalArgumentException(
            "offset=%d of runId=%d does not continue the previous slice"
                .formatted(slice.offset(), run.id()));
      }
      stored.writeBytes(data, offset, slice.length());
      offset += slice.length();
      if (slice.isLast() && isIntact(run)) {
        files.incompleteRun = null;
      } else if (slice.isLast()) {
        files.discardIncompleteRun();
        corruptIds.add(run.id());
      }
    }
    completeInOrder(disk.getUsableRowBytes() < 0 ? onDiskFull : () -> onStored.accept(corruptIds));
  }

  @Override
  public void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onMissing) {
    requireVerified();
    ByteBuf output = Unpooled.buffer();
    for (RunInfo.Slice slice : slices) {
      ByteBuf stored = findBytes(slice.run());
      if (stored == null || stored.readableBytes() < slice.offset() + slice.length()) {
        completeInOrder(onMissing);
        return;
      }
      output.writeBytes(stored, (int) slice.offset(), slice.length());
    }
    completeInOrder(() -> onRead.accept(ByteBufUtil.getBytes(output)));
  }

  private void completeInOrder(Runnable callback) {
    if (closed) {
      throw new IllegalStateException("the import is closed");
    }
    pendingCallbacks.add(callback);
    disk.startOperation(
        process,
        () ->
            process.execute(() -> {
              if (!closed) {
                pendingCallbacks.remove().run();
              }
            }));
  }

  @Override
  public void retainRuns(int senderId, Set<Long> runIds) {
    files.senderId = senderId;
    files.bytesByRun.keySet().retainAll(runIds);
    if (files.incompleteRun != null && findBytes(files.incompleteRun) == null) {
      files.incompleteRun = null;
    }
  }

  @Override
  public void syncRuns(List<RunInfo> runs, Runnable onSynced, Consumer<CopyFailure> onFailure) {
    requireVerified();
    files.discardIncompleteRun();
    syncedRuns = null;
    if (!runs.stream().allMatch(run -> findBytes(run) != null && isIntact(run))) {
      throw new IllegalArgumentException("a run of runCount=" + runs.size() + " is incomplete");
    }
    completeInOrder(() -> {
      syncedRuns = runs;
      onSynced.run();
    });
  }

  @Override
  public void addRuns(int keyspace, Runnable onAdded) {
    if (closed || syncedRuns == null) {
      throw new IllegalStateException("the import for keyspace=" + keyspace + " is not synced");
    }
    List<StoredRow> rows =
        syncedRuns.stream()
            .flatMap(run -> SimulatedRuns.decodeRows(run.tableId(), getBytes(run)).stream())
            .toList();
    close();
    addRows.accept(keyspace, rows);
    disk.startOperation(process, () -> process.execute(onAdded));
  }

  @Override
  public void close() {
    closed = true;
    pendingCallbacks.clear();
    files.bytesByRun.clear();
    disk.getImage().getImports().values().remove(files);
  }
}
