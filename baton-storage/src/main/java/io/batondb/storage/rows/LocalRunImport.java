package io.batondb.storage.rows;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.RunCopier.ImportedRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes received runs to files that no manifest lists yet. A large run gets a file of its own, so
 * that its space is freed with it. Small runs share files, and so their syncs.
 */
final class LocalRunImport implements RunImport {
  private final RunCopier copier;
  private final RunFiles files;
  private final Workers workers;
  private final Executor thread;
  private final long minFileBytes;

  // Only the owner thread uses these.
  private boolean closed;
  private @Nullable List<ImportedRun> syncedRuns;

  // Only the import's thread uses these. Each complete run holds a reference to its file.
  private final Map<Long, Run> completeRuns = new HashMap<>();
  private final CRC32C checksum = new CRC32C();
  private @Nullable RunFileWriter file;
  private @Nullable Run incompleteRun;
  private boolean diskFull;

  /** Returns the callback for the owner thread. */
  private interface Operation {
    Runnable run() throws IOException;
  }

  LocalRunImport(
      RunCopier copier, RunFiles files, Workers workers, Executor thread, long minFileBytes) {
    this.copier = copier;
    this.files = files;
    this.workers = workers;
    this.thread = thread;
    this.minFileBytes = minFileBytes;
  }

  @Override
  public boolean isValid(RunInfo run) {
    return CopiedRun.tryDecode(run) != null;
  }

  @Override
  public long estimateDiskBytes(RunInfo run) {
    return run.sizeBytes();
  }

  private static CopiedRun decodeRun(RunInfo run) {
    return Objects.requireNonNull(
        CopiedRun.tryDecode(run), () -> "the descriptor of runId=" + run.id() + " is invalid");
  }

  @Override
  public void appendBytes(
      List<RunInfo.Slice> slices, byte[] data, Consumer<List<Long>> onStored, Runnable onDiskFull) {
    submitOperation(
        () -> {
          List<Long> corruptIds = new ArrayList<>();
          int offset = 0;
          for (RunInfo.Slice slice : slices) {
            appendSlice(
                slice,
                offset == 0 ? data : Arrays.copyOfRange(data, offset, offset + slice.length()));
            offset += slice.length();
            if (slice.isLast() && !tryCompleteRun()) {
              corruptIds.add(slice.run().id());
            }
          }
          return () -> onStored.accept(corruptIds);
        },
        onDiskFull);
  }

  private void appendSlice(RunInfo.Slice slice, byte[] data) throws IOException {
    if (slice.offset() == 0) {
      startRun(decodeRun(slice.run()).descriptor());
    }
    RunFileWriter writer = file;
    if (writer == null
        || incompleteRun == null
        || incompleteRun.getDescriptor().id() != slice.run().id()
        || writer.getLength() - incompleteRun.getFileOffset() != slice.offset()) {
      throw new IllegalArgumentException(
          "offset=%d of runId=%d does not continue the previous slice"
              .formatted(slice.offset(), slice.run().id()));
    }
    checksum.update(data, 0, slice.length());
    writer.appendBytes(data, slice.length());
  }

  private void startRun(RunDescriptor descriptor) throws IOException {
    if (file != null
        && (incompleteRun != null
            || Math.max(file.getLength(), descriptor.sizeBytes()) >= minFileBytes)) {
      finishFile();
    }
    if (file == null) {
      // A copy does not wait for space: it frees what it has taken.
      file = RunFileWriter.createForImport(files);
    }
    incompleteRun = new Run(descriptor, file.getOrCreateFile(), file.getLength());
    checksum.reset();
  }

  /** Returns false if the run's checksum is wrong. */
  private boolean tryCompleteRun() throws IOException {
    Run run = Objects.requireNonNull(incompleteRun);
    if ((int) checksum.getValue() != run.getDescriptor().checksum()) {
      finishFile();
      return false;
    }
    incompleteRun = null;
    run.getFile().retain();
    Run previous = completeRuns.put(run.getDescriptor().id(), run);
    if (previous != null) {
      files.releaseFile(previous.getFile());
    }
    return true;
  }

  /** Abandons an incomplete run. A file without complete runs is deleted. */
  private void finishFile() throws IOException {
    incompleteRun = null;
    if (file != null) {
      file.finishFile();
      file.close();
      file = null;
    }
  }

  @Override
  public void retainRuns(Set<Long> runIds) {
    submitOperation(
        () -> {
          if (incompleteRun != null && !runIds.contains(incompleteRun.getDescriptor().id())) {
            finishFile();
          }
          releaseRunsExcept(runIds);
          return () -> {};
        },
        // The next operation reports it.
        () -> {});
  }

  private void releaseRunsExcept(Set<Long> runIds) throws IOException {
    for (Run run : List.copyOf(completeRuns.values())) {
      if (!runIds.contains(run.getDescriptor().id())) {
        completeRuns.remove(run.getDescriptor().id());
        files.releaseFile(run.getFile());
      }
    }
  }

  @Override
  public void syncRuns(List<RunInfo> runs, Runnable onSynced, Consumer<CopyFailure> onFailure) {
    syncedRuns = null;
    submitOperation(
        () -> {
          finishFile();
          List<ImportedRun> imported = new ArrayList<>();
          for (RunInfo run : runs) {
            // A run's label depends on its segment, so the one of the last listing counts.
            CopiedRun copied = decodeRun(run);
            Run stored = completeRuns.get(run.id());
            if (stored == null
                || stored.getSizeBytes() != run.sizeBytes()
                || stored.getDescriptor().checksum() != copied.descriptor().checksum()) {
              return () -> onFailure.accept(CopyFailure.DAMAGED);
            }
            imported.add(
                new ImportedRun(
                    run.tableId(),
                    new Run(copied.descriptor(), stored.getFile(), stored.getFileOffset()),
                    copied.deleteSequence()));
          }
          return () -> {
            syncedRuns = imported;
            onSynced.run();
          };
        },
        () -> onFailure.accept(CopyFailure.NO_SPACE));
  }

  @Override
  public void addRuns(int keyspace, Runnable onAdded) {
    if (closed || syncedRuns == null) {
      throw new IllegalStateException("the import for keyspace=" + keyspace + " is not synced");
    }
    closed = true;
    copier.addRuns(
        keyspace,
        syncedRuns,
        () -> {
          releaseFiles();
          onAdded.run();
        });
  }

  private void submitOperation(Operation operation, Runnable onDiskFull) {
    if (closed) {
      throw new IllegalStateException("the import is closed");
    }
    thread.execute(
        workers.guardTask(() -> {
          Runnable callback = runOperation(operation, onDiskFull);
          workers.runOnOwner(() -> {
            if (!closed) {
              callback.run();
            }
          });
        }));
  }

  private Runnable runOperation(Operation operation, Runnable onDiskFull) throws IOException {
    try {
      return diskFull ? onDiskFull : operation.run();
    } catch (IOException failure) {
      diskFull = FullDiskRetry.isCausedByFullDisk(failure);
      if (diskFull) {
        return onDiskFull;
      }
      throw failure;
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      releaseFiles();
    }
  }

  private void releaseFiles() {
    thread.execute(
        workers.guardTask(() -> {
          if (file != null) {
            file.close();
          }
          releaseRunsExcept(Set.of());
        }));
  }
}
