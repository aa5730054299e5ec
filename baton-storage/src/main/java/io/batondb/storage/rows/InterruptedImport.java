package io.batondb.storage.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of an import that was open when the previous process ended. Nothing in them is trusted:
 * each run is read again, and must have the checksum that its sender lists now. One thread at a
 * time uses it.
 */
final class InterruptedImport {
  private static final int CHUNK_BYTES = 256 << 10;

  private final RunFiles files;
  private final ImportIndex index;

  /** Each holds a reference. */
  private final Map<Long, RunFile> filesByNumber = new HashMap<>();

  private final Map<Long, ImportIndex.Entry> entriesByRun = new HashMap<>();
  private final Queue<Candidate> candidates = new ArrayDeque<>();
  private final List<Run> intactRuns = new ArrayList<>();
  private ImportIndex.@Nullable Entry lastEntry;
  private @Nullable Candidate incompleteRun;

  /** The first {@code length} bytes of a run, and the checksum of those that have been read. */
  static final class Candidate {
    final Run run;
    final long length;
    final CRC32C checksum = new CRC32C();
    private long readBytes;

    private Candidate(Run run, long length) {
      this.run = run;
      this.length = length;
    }
  }

  private InterruptedImport(RunFiles files, ImportIndex index) throws IOException {
    this.files = files;
    this.index = index;
    for (ImportIndex.Entry entry : index.readEntries()) {
      files.skipNumbers(entry.fileNumber());
      if (!filesByNumber.containsKey(entry.fileNumber())) {
        RunFile file = files.tryOpenUnlistedFile(entry.fileNumber());
        if (file == null) {
          continue;
        }
        filesByNumber.put(entry.fileNumber(), file);
      }
      entriesByRun.put(entry.runId(), entry);
      lastEntry = entry;
    }
  }

  /**
   * Opens the last import of each partition, and deletes the other indexes. All files that the
   * manifest lists must be open.
   *
   * @param keep false deletes all indexes
   */
  static List<InterruptedImport> openImports(RunFiles files, boolean keep) throws IOException {
    List<ImportIndex> indexes = new ArrayList<>(ImportIndex.openIndexes(files.getDirectory()));
    indexes.sort(Comparator.comparingLong(ImportIndex::getNumber).reversed());
    Map<Integer, InterruptedImport> importsByPartition = new LinkedHashMap<>();
    for (ImportIndex index : indexes) {
      files.skipNumbers(index.getNumber());
      InterruptedImport opened =
          keep && !importsByPartition.containsKey(index.getPartition())
              ? new InterruptedImport(files, index)
              : null;
      if (opened == null || opened.lastEntry == null) {
        index.deleteFile();
      } else {
        importsByPartition.put(index.getPartition(), opened);
      }
    }
    return List.copyOf(importsByPartition.values());
  }

  ImportIndex getIndex() {
    return index;
  }

  int getSenderId() {
    return lastEntry == null ? 0 : lastEntry.senderId();
  }

  /** Chooses the runs that {@link #verifyNextChunk} reads. */
  void selectRuns(List<RunDescriptor> descriptors) {
    for (RunDescriptor descriptor : descriptors) {
      ImportIndex.Entry entry = entriesByRun.get(descriptor.id());
      RunFile file = entry == null ? null : filesByNumber.get(entry.fileNumber());
      if (entry == null || file == null) {
        continue;
      }
      var run = new Run(descriptor, file, entry.fileOffset());
      long syncedBytes = RunFileWriter.countSyncedImportBytes(file.sizeBytes);
      if (entry.fileOffset() + descriptor.sizeBytes() <= file.sizeBytes) {
        candidates.add(new Candidate(run, descriptor.sizeBytes()));
      } else if (entry.equals(lastEntry) && entry.fileOffset() == 0 && syncedBytes > 0) {
        candidates.add(new Candidate(run, syncedBytes));
      }
    }
  }

  /** Returns false once all selected runs have been read. */
  boolean verifyNextChunk() throws IOException {
    Candidate candidate = candidates.peek();
    if (candidate == null) {
      return false;
    }
    Run run = candidate.run;
    byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, candidate.length - candidate.readBytes)];
    try {
      run.getFile()
          .readUncachedBytes(run.getFileOffset() + candidate.readBytes, chunk, chunk.length);
    } catch (DamagedRunException _) {
      candidates.remove();
      return true;
    }
    candidate.checksum.update(chunk);
    candidate.readBytes += chunk.length;
    if (candidate.readBytes == candidate.length) {
      candidates.remove();
      if (candidate.length < run.getSizeBytes()) {
        incompleteRun = candidate;
      } else if ((int) candidate.checksum.getValue() == run.getDescriptor().checksum()) {
        intactRuns.add(run);
      }
    }
    return true;
  }

  /**
   * Returns the complete runs with the right checksum. A killed process may not have synced them.
   */
  List<Run> syncIntactRuns() throws IOException {
    for (RunFile file : intactRuns.stream().map(Run::getFile).distinct().toList()) {
      file.getContents().sync();
    }
    return intactRuns;
  }

  /**
   * Returns the run that was being received, if it has a file of its own. Its checksum can be
   * compared only once it is complete.
   */
  @Nullable Candidate findIncompleteRun() {
    Candidate candidate = incompleteRun;
    // An outdated entry may name the file of an intact run, which must not be overwritten.
    return candidate == null
            || intactRuns.stream().anyMatch(run -> run.getFile().equals(candidate.run.getFile()))
        ? null
        : candidate;
  }

  /** Deletes the files that the caller has not retained. */
  void releaseFiles() throws IOException {
    for (RunFile file : filesByNumber.values()) {
      files.releaseFile(file);
    }
    filesByNumber.clear();
  }
}
