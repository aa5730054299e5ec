package io.batondb.storage.rows;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RunInfo;
import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One listing of a snapshot's runs, and the reads of their bytes. The owner thread calls it, and
 * other threads do the I/O.
 *
 * <p>A segment with a damage marker is refused even if all checksums match: a run may have {@link
 * RunWriter#addGap gaps}, which read as absent rows without the marker.
 */
final class RunExport {
  private static final int SKIP_CHUNK_BYTES = 1 << 20;

  private final Map<Integer, SegmentSnapshot> snapshots;
  private final RunEngine engine;
  private final Workers workers;
  private final Executor readThread;
  private final Executor filterThreads;

  /** Has the rewritten runs of an increment. */
  private final RunFileWriter filteredFile;

  /** The export itself and each running task hold a reference, which keeps the sources. */
  private final Shared<List<Source>> sources;

  /** Written by the listing task, before any read. */
  private final Map<Long, ListedRun> runsById = new HashMap<>();

  private volatile boolean closed;

  // Only the read thread uses these. The checksum covers the start of the run that it read last.
  private final CRC32C checksum = new CRC32C();
  private @Nullable ListedRun checkedRun;
  private @Nullable Run openRun;
  private long checkedBytes;

  private record Source(int tableId, Shared<Segment> segment, Shared<RunView> view) {
    long getSegmentId() {
      return segment.get().getId();
    }
  }

  private record ListedRun(long segmentId, RunDescriptor descriptor, RunOpener opener) {}

  private interface RunOpener {
    Run openRun() throws IOException;
  }

  /** Returns the callback for the owner thread. */
  private interface Operation {
    Runnable run() throws IOException;
  }

  RunExport(
      Map<Integer, SegmentSnapshot> snapshots,
      RunEngine engine,
      Workers workers,
      Executor readThread,
      Executor filterThreads,
      long diskReserveBytes) {
    this.snapshots = Map.copyOf(snapshots);
    this.engine = engine;
    this.workers = workers;
    this.readThread = readThread;
    this.filterThreads = filterThreads;
    sources = new Shared<>(new ArrayList<>(), this::releaseSources);
    filteredFile =
        new RunFileWriter(
            engine.getCatalog().getFiles(),
            new FullDiskRetry(),
            byteCount -> {
              // An increment must not make the server refuse writes.
              long minFreeBytes = diskReserveBytes + diskReserveBytes / 4;
              if (engine.getFreeDiskBytes() - byteCount < minFreeBytes) {
                throw new CompactionBudget.NoSpaceException(engine.getFreeDiskBytes(), byteCount);
              }
            });
  }

  /** See {@link io.batondb.core.port.RowStore.Snapshot#listRuns}. */
  void listRuns(
      long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure) {
    Runnable startIfReady =
        () -> {
          if (sources.get().size() == snapshots.size()) {
            submitOperation(
                minPosition > 0 ? filterThreads : readThread,
                () -> createListing(minPosition, onListed, onFailure));
          }
        };
    if (snapshots.isEmpty()) {
      startIfReady.run();
    }
    snapshots.forEach((tableId, snapshot) ->
        snapshot.awaitView(view -> {
          if (!closed) {
            snapshot.getSegment().retain();
            view.retain();
            sources.get().add(new Source(tableId, snapshot.getSegment(), view));
            startIfReady.run();
          }
        }));
  }

  private Runnable createListing(
      long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure)
      throws IOException {
    var filter =
        new RunFilter(
            minPosition, new RunWriter(filteredFile), () -> closed || workers.isStopped());
    List<RunInfo> listing = new ArrayList<>();
    try {
      for (Source source : sources.get()) {
        if (!tryListSource(source, filter, listing)) {
          return () -> onFailure.accept(CopyFailure.DAMAGED);
        }
      }
      filteredFile.finishFile();
    } catch (IOException failure) {
      if (failure instanceof CompactionBudget.NoSpaceException
          || FullDiskRetry.isCausedByFullDisk(failure)) {
        return () -> onFailure.accept(CopyFailure.NO_SPACE);
      }
      throw failure;
    }
    return () -> onListed.accept(listing);
  }

  /** Returns false if {@code source} is damaged. */
  private boolean tryListSource(Source source, RunFilter filter, List<RunInfo> listing)
      throws IOException {
    long segmentId = source.getSegmentId();
    if (engine.getDamagedSegments().contains(segmentId)) {
      return false;
    }
    List<ListedRun> runs;
    try {
      runs = selectRuns(source, filter);
    } catch (DamagedRunException failure) {
      engine.getDamagedSegments().addSegment(segmentId, failure);
      return false;
    }
    RunCatalog catalog = engine.getCatalog();
    long deleteSequence;
    synchronized (catalog) {
      deleteSequence = catalog.getOrCreateSegment(segmentId).deleteSequence;
    }
    for (ListedRun run : runs) {
      runsById.put(run.descriptor().id(), run);
      listing.add(new CopiedRun(run.descriptor(), deleteSequence).encode(source.tableId()));
    }
    return true;
  }

  private List<ListedRun> selectRuns(Source source, RunFilter filter) throws IOException {
    RunView view = source.view().get();
    List<Run> ownRuns = view.runs().stream().filter(run -> !run.isPacked()).toList();
    List<ListedRun> selected = new ArrayList<>();
    for (Run run : filter.minPosition() > 0 ? filter.selectRuns(ownRuns) : ownRuns) {
      selected.add(new ListedRun(source.getSegmentId(), run.getDescriptor(), () -> run));
    }
    RunFiles files = engine.getCatalog().getFiles();
    PackedRunExport packedRows = PackedRunExport.create(view, filter.minPosition());
    Run encoded = filter.isCancelled().getAsBoolean() ? null : packedRows.encodeRun(files);
    if (encoded != null) {
      selected.add(
          new ListedRun(
              source.getSegmentId(),
              encoded.getDescriptor(),
              () -> Objects.requireNonNull(packedRows.encodeRun(files))));
    }
    return selected;
  }

  /** See {@link io.batondb.core.port.RowStore.Snapshot#readRuns}. */
  void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged) {
    submitOperation(
        readThread,
        () -> {
          byte[] data = tryReadSlices(slices);
          return data == null ? onDamaged : () -> onRead.accept(data);
        });
  }

  private byte @Nullable [] tryReadSlices(List<RunInfo.Slice> slices) throws IOException {
    byte[] data = new byte[slices.stream().mapToInt(RunInfo.Slice::length).sum()];
    int dataOffset = 0;
    for (RunInfo.Slice slice : slices) {
      ListedRun listed = Objects.requireNonNull(runsById.get(slice.run().id()));
      byte[] part = dataOffset == 0 ? data : new byte[slice.length()];
      try {
        Run run = openRun(listed);
        readBytes(run, slice.offset(), part, slice.length());
        verifySlice(run, listed.descriptor().checksum(), slice, part);
      } catch (DamagedRunException failure) {
        engine.getDamagedSegments().addSegment(listed.segmentId(), failure);
      }
      if (engine.getDamagedSegments().contains(listed.segmentId())) {
        return null;
      }
      if (dataOffset > 0) {
        System.arraycopy(part, 0, data, dataOffset, slice.length());
      }
      dataOffset += slice.length();
    }
    return data;
  }

  /** Keeps only one run open, because one with packed rows is on the heap. */
  private Run openRun(ListedRun listed) throws IOException {
    if (openRun == null || !listed.equals(checkedRun)) {
      openRun = listed.opener().openRun();
      checkedRun = listed;
      resetChecksum();
    }
    return openRun;
  }

  private void resetChecksum() {
    checkedBytes = 0;
    checksum.reset();
  }

  private static void readBytes(Run run, long offset, byte[] target, int length)
      throws IOException {
    run.getFile().readUncachedBytes(run.getFileOffset() + offset, target, length);
  }

  /**
   * Fails at the last slice of a damaged run, so that this server is repaired. The receiver
   * verifies the same checksum, but cannot tell where the damage arose.
   */
  private void verifySlice(Run run, int expectedChecksum, RunInfo.Slice slice, byte[] data)
      throws IOException {
    if (slice.offset() == 0) {
      resetChecksum();
    }
    if (checkedBytes < slice.offset()) {
      readSkippedBytes(run, slice.offset());
    }
    long endOffset = slice.offset() + slice.length();
    if (endOffset > checkedBytes) {
      checksum.update(
          data, (int) (checkedBytes - slice.offset()), (int) (endOffset - checkedBytes));
      checkedBytes = endOffset;
    }
    if (slice.isLast() && (int) checksum.getValue() != expectedChecksum) {
      throw run.createDamageException(
          0, "the checksum of runBytes=" + checkedBytes + " does not match");
    }
  }

  /** The receiver has the bytes before {@code endOffset} from an earlier snapshot. */
  private void readSkippedBytes(Run run, long endOffset) throws IOException {
    byte[] chunk = new byte[(int) Math.min(SKIP_CHUNK_BYTES, endOffset - checkedBytes)];
    while (checkedBytes < endOffset) {
      int length = (int) Math.min(chunk.length, endOffset - checkedBytes);
      readBytes(run, checkedBytes, chunk, length);
      checksum.update(chunk, 0, length);
      checkedBytes += length;
    }
  }

  private void submitOperation(Executor executor, Operation operation) {
    sources.retain();
    executor.execute(
        workers.guardTask(() -> {
          Runnable callback = closed ? () -> {} : operation.run();
          workers.runOnOwner(() -> {
            sources.release();
            if (!closed) {
              callback.run();
            }
          });
        }));
  }

  private void releaseSources(List<Source> released) {
    for (Source source : released) {
      source.view().release();
      source.segment().release();
    }
    readThread.execute(workers.guardTask(filteredFile::close));
  }

  /** No callback runs afterwards. */
  void close() {
    closed = true;
    sources.release();
  }
}
