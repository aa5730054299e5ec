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
  /** The runs whose entries a power loss may take. Repeating them costs less than further syncs. */
  private static final long MAX_UNINDEXED_BYTES = 8 << 20;

  private static final int CHUNKS_PER_RECOVERY_STEP = 16;

  private final RunCopier copier;
  private final RunFiles files;
  private final Workers workers;
  private final Executor thread;
  private final long minFileBytes;
  private final int interruptedSenderId;

  // Only the owner thread uses these.
  private boolean closed;
  private @Nullable List<ImportedRun> syncedRuns;

  // Only the import's thread uses these. Each complete run holds a reference to its file.
  private final Map<Long, Run> completeRuns = new HashMap<>();
  private final ImportIndex index;
  private CRC32C checksum = new CRC32C();
  private @Nullable InterruptedImport interrupted;
  private int senderId;
  private long unindexedBytes;
  private @Nullable RunFileWriter file;
  private @Nullable Run incompleteRun;
  private boolean diskFull;

  /** Returns the callback for the owner thread. */
  private interface Operation {
    Runnable run() throws IOException;
  }

  LocalRunImport(
      RunCopier copier,
      RunFiles files,
      Workers workers,
      Executor thread,
      long minFileBytes,
      ImportIndex index,
      @Nullable InterruptedImport interrupted) {
    this.index = index;
    this.interrupted = interrupted;
    interruptedSenderId = interrupted == null ? 0 : interrupted.getSenderId();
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
  public int getInterruptedSenderId() {
    return interruptedSenderId;
  }

  @Override
  public void recoverRuns(
      List<RunInfo> runs, Consumer<List<RunInfo.Prefix>> onRecovered, Runnable onDiskFull) {
    submitOperation(
        () -> {
          Objects.requireNonNull(interrupted, "the import was not interrupted, or is recovered")
              .selectRuns(runs.stream().map(run -> decodeRun(run).descriptor()).toList());
          return () -> continueRecovery(runs, onRecovered, onDiskFull);
        },
        onDiskFull);
  }

  /** Each step is an operation of its own, because other copies share the thread. */
  private void continueRecovery(
      List<RunInfo> runs, Consumer<List<RunInfo.Prefix>> onRecovered, Runnable onDiskFull) {
    submitOperation(
        () -> {
          InterruptedImport source = Objects.requireNonNull(interrupted);
          for (int count = 0; count < CHUNKS_PER_RECOVERY_STEP; count++) {
            if (!source.verifyNextChunk()) {
              List<RunInfo.Prefix> recovered = adoptRuns(source, runs);
              return () -> onRecovered.accept(recovered);
            }
          }
          return () -> continueRecovery(runs, onRecovered, onDiskFull);
        },
        onDiskFull);
  }

  private List<RunInfo.Prefix> adoptRuns(InterruptedImport source, List<RunInfo> runs)
      throws IOException {
    for (Run run : source.syncIntactRuns()) {
      run.getFile().retain();
      completeRuns.put(run.getDescriptor().id(), run);
    }
    InterruptedImport.Candidate incomplete = source.findIncompleteRun();
    if (incomplete != null) {
      file = RunFileWriter.continueImport(files, incomplete.run.getFile(), incomplete.length);
      incompleteRun = incomplete.run;
      checksum = incomplete.checksum;
    }
    source.releaseFiles();
    interrupted = null;
    return runs.stream()
        .map(run -> new RunInfo.Prefix(run, countStoredBytes(run.id())))
        .filter(prefix -> prefix.length() > 0)
        .toList();
  }

  private @Nullable Run findRun(long runId) {
    return incompleteRun != null && incompleteRun.getDescriptor().id() == runId
        ? incompleteRun
        : completeRuns.get(runId);
  }

  private long countStoredBytes(long runId) {
    Run run = findRun(runId);
    if (run == null) {
      return 0;
    }
    return run.equals(incompleteRun)
        ? Objects.requireNonNull(file).getLength() - run.getFileOffset()
        : run.getSizeBytes();
  }

  @Override
  public void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onMissing) {
    submitOperation(
        () -> {
          byte[] data = new byte[slices.stream().mapToInt(RunInfo.Slice::length).sum()];
          int dataOffset = 0;
          for (RunInfo.Slice slice : slices) {
            byte[] part = dataOffset == 0 ? data : new byte[slice.length()];
            if (!tryReadSlice(slice, part)) {
              return onMissing;
            }
            if (dataOffset > 0) {
              System.arraycopy(part, 0, data, dataOffset, slice.length());
            }
            dataOffset += slice.length();
          }
          return () -> onRead.accept(data);
        },
        onMissing);
  }

  private boolean tryReadSlice(RunInfo.Slice slice, byte[] target) throws IOException {
    Run run = findRun(slice.run().id());
    if (run == null || slice.offset() + slice.length() > countStoredBytes(slice.run().id())) {
      return false;
    }
    long fileOffset = run.getFileOffset() + slice.offset();
    try {
      if (file != null && file.getOrCreateFile().equals(run.getFile())) {
        file.readBytes(fileOffset, target, slice.length());
      } else {
        run.getFile().readUncachedBytes(fileOffset, target, slice.length());
      }
      return true;
    } catch (DamagedRunException _) {
      return false;
    }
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
    index.appendEntry(
        new ImportIndex.Entry(
            descriptor.id(), incompleteRun.getFile().getNumber(), file.getLength(), senderId));
    unindexedBytes += descriptor.sizeBytes();
    if (unindexedBytes >= MAX_UNINDEXED_BYTES) {
      index.syncEntries();
      unindexedBytes = 0;
    }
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
  public void retainRuns(int nextSenderId, Set<Long> runIds) {
    submitOperation(
        () -> {
          senderId = nextSenderId;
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
          index.deleteFile();
          if (interrupted != null) {
            interrupted.releaseFiles();
          }
          if (file != null) {
            file.close();
          }
          releaseRunsExcept(Set.of());
        }));
  }
}
