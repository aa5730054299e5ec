package io.batondb.storage.rows;

import io.batondb.storage.rows.IndexCache.ProbeResult;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sorted sequence of one segment's rows, with one mutation per key. Its offsets are
 * relative to its start, so its bytes can be copied to any file of any server. A {@linkplain
 * Packing packed} one has the rows of several segments. Thread-safe.
 */
final class Run {
  private final RunDescriptor descriptor;
  private final RunFile file;
  private final long fileOffset;
  private final @Nullable Packing packing;

  /** Loaded by the first read, so that the time to start does not depend on the data. */
  private volatile @Nullable PageTable pageTable;

  /** Whether a compaction will replace it. It is guarded by the {@link RunCatalog}. */
  boolean compacting;

  /** Whether the {@link IndexLoader} has passed all pages. Only its thread uses this. */
  boolean indexLoaded;

  /** The number of look-ups that have opened it. Races only lose counts. */
  int lookupCount;

  Run(RunDescriptor descriptor, RunFile file, long fileOffset) {
    this(descriptor, file, fileOffset, null);
  }

  Run(RunDescriptor descriptor, RunFile file, long fileOffset, @Nullable Packing packing) {
    this.packing = packing;
    this.descriptor = descriptor;
    this.file = file;
    this.fileOffset = fileOffset;
  }

  /** Returns the same bytes for one other segment. See {@link RunDescriptor#withSequence}. */
  Run withSequence(long sequence) {
    return new Run(
        descriptor.withSequence(sequence), file, fileOffset, isPacked() ? new Packing(1) : null);
  }

  boolean isPacked() {
    return packing != null;
  }

  Packing getPacking() {
    return Objects.requireNonNull(packing, "the run is not packed");
  }

  /** Returns the number of tables that the run has been written for. */
  int getTableCount() {
    return packing == null ? 1 : packing.tableCount;
  }

  RunDescriptor getDescriptor() {
    return descriptor;
  }

  RunDescriptor.Label getLabel() {
    return descriptor.label();
  }

  RunFile getFile() {
    return file;
  }

  long getFileOffset() {
    return fileOffset;
  }

  long getSizeBytes() {
    return descriptor.sizeBytes();
  }

  long getRawBytes() {
    return descriptor.rawBytes();
  }

  /** Reads {@code length} bytes at {@code offset} of the run into the start of {@code target}. */
  void readBytes(long offset, byte[] target, int length) throws IOException {
    file.readBytes(fileOffset + offset, target, length);
  }

  /** With {@code uncached}, it may bypass the page cache and its read-ahead. */
  void readBytes(long offset, byte[] target, int length, boolean uncached) throws IOException {
    if (uncached) {
      file.readUncachedBytes(fileOffset + offset, target, length);
    } else {
      readBytes(offset, target, length);
    }
  }

  /** See {@link RunDirectory.OpenFile#prefetch}. */
  void prefetchBytes(long offset, int length) throws DamagedRunException {
    file.getContents().prefetch(fileOffset + offset, length);
  }

  DamagedRunException createDamageException(long offset, String reason) {
    return file.createDamageException(fileOffset + offset, reason, null);
  }

  /** Verifies the frame from {@code frameOffset} of the run, which is in {@code data}. */
  void verifyFrame(byte[] data, int dataOffset, int frameBytes, long frameOffset)
      throws DamagedRunException {
    if (!isIntact(data, dataOffset, frameBytes, frameOffset)) {
      throw createDamageException(
          frameOffset, "the checksum of frameBytes=" + frameBytes + " does not match");
    }
  }

  private boolean isIntact(byte[] data, int dataOffset, int frameBytes, long frameOffset) {
    return FrameCodec.isIntact(
        data, dataOffset, frameBytes, FrameCodec.computeSalt(descriptor.id(), frameOffset));
  }

  /** Returns the content of a frame, after {@code headerBytes} zeros. */
  byte[] readFrame(long frameOffset, int frameBytes, int headerBytes, boolean uncached)
      throws IOException {
    byte[] frame = new byte[frameBytes];
    readBytes(frameOffset, frame, frameBytes, uncached);
    verifyFrame(frame, 0, frameBytes, frameOffset);
    byte[] content = new byte[headerBytes + FrameCodec.getContentBytes(frame, 0, frameBytes)];
    FrameCodec.decodeFrame(frame, 0, frameBytes, content, headerBytes);
    return content;
  }

  PageTable getPageTable() throws IOException {
    PageTable table = pageTable;
    return table != null ? table : loadPageTable();
  }

  private synchronized PageTable loadPageTable() throws IOException {
    PageTable table = pageTable;
    if (table == null) {
      int frameBytes = descriptor.pageTableBytes();
      table = new PageTable(readFrame(getSizeBytes() - frameBytes, frameBytes, 0, false));
      pageTable = table;
    }
    return table;
  }

  /**
   * Returns false only if the run has no key in {@code interval}, which is of one partition key.
   */
  boolean mayContain(KeyInterval interval, IndexCache cache) throws IOException {
    ProbeResult result = probeCachedFilter(interval, cache);
    if (result != ProbeResult.EVICTED) {
      return result == ProbeResult.POSSIBLE;
    }
    PageTable table = getPageTable();
    int page = table.findPage(interval.lower());
    return IndexPage.mayContain(
        MemorySegment.ofArray(cachePage(page, cache)),
        0,
        table.getFilterLineCount(page),
        interval.getHash(),
        descriptor.id());
  }

  /** Like {@link #mayContain}, but it does not read a page that {@code cache} lacks. */
  ProbeResult probeCachedFilter(KeyInterval interval, IndexCache cache) throws IOException {
    PageTable table = getPageTable();
    int page = table.findPage(interval.lower());
    return table.startsAtOrBefore(page + 1, interval.getUpper())
        ? ProbeResult.POSSIBLE
        : cache.probeFilter(
            table.getHandle(page),
            table.getFilterLineCount(page),
            interval.getHash(),
            descriptor.id());
  }

  /** Starts the read of the page that {@link #mayContain} needs. */
  void prefetchPage(KeyInterval interval) throws IOException {
    PageTable table = getPageTable();
    int page = table.findPage(interval.lower());
    prefetchBytes(table.getFrameOffset(page), table.getPageBytes(page) + FrameCodec.TRAILER_BYTES);
  }

  void cachePageIfAbsent(int page, IndexCache cache) throws IOException {
    if (!cache.contains(getPageTable().getHandle(page))) {
      cachePage(page, cache);
    }
  }

  /**
   * Points {@code target} at {@code page}. A page that {@code cache} lacks is read from the file,
   * and is added to no cache if that read is {@code uncached}.
   */
  void loadPage(int page, IndexPage target, @Nullable IndexCache cache, boolean uncached)
      throws IOException {
    PageTable table = getPageTable();
    int lineCount = table.getFilterLineCount(page);
    int pageBytes = table.getPageBytes(page);
    if (cache == null
        || !cache.copyPage(
            table.getHandle(page),
            target.getData(),
            lineCount * IndexPage.FILTER_LINE_BYTES,
            pageBytes)) {
      byte[] content =
          cache == null || uncached ? readPage(table, page, uncached) : cachePage(page, cache);
      System.arraycopy(content, 0, target.getData(), 0, pageBytes);
    }
    target.wrapEntries(lineCount, pageBytes);
  }

  private byte[] readPage(PageTable table, int page, boolean uncached) throws IOException {
    return readFrame(
        table.getFrameOffset(page),
        table.getPageBytes(page) + FrameCodec.TRAILER_BYTES,
        0,
        uncached);
  }

  /** Returns the content of {@code page}. While the cache has room, its whole group is cached. */
  private byte[] cachePage(int page, IndexCache cache) throws IOException {
    PageTable table = getPageTable();
    boolean wholeGroup = cache.hasFreeSlot();
    int firstPage = wholeGroup ? page - page % PageTable.GROUP_PAGE_COUNT : page;
    int lastPage =
        wholeGroup
            ? Math.min(firstPage + PageTable.GROUP_PAGE_COUNT, table.getPageCount()) - 1
            : page;
    long startOffset = table.getFrameOffset(firstPage);
    byte[] frames =
        new byte
            [(int) (table.getFrameOffset(lastPage) - startOffset)
                + table.getPageBytes(lastPage)
                + FrameCodec.TRAILER_BYTES];
    readBytes(startOffset, frames, frames.length);
    byte[] content = new byte[table.getPageBytes(page)];
    for (int index = firstPage; index <= lastPage; index++) {
      long frameOffset = table.getFrameOffset(index);
      int dataOffset = (int) (frameOffset - startOffset);
      int frameBytes = table.getPageBytes(index) + FrameCodec.TRAILER_BYTES;
      if (index == page) {
        verifyFrame(frames, dataOffset, frameBytes, frameOffset);
        System.arraycopy(frames, dataOffset, content, 0, content.length);
      }
      if (!cache.contains(table.getHandle(index))
          && isIntact(frames, dataOffset, frameBytes, frameOffset)) {
        cache.removePage(
            table.replaceHandle(
                index, cache.insertPage(frames, dataOffset, table.getPageBytes(index))));
      }
    }
    return content;
  }

  /** Frees the cached pages of a run that a segment has replaced, unless others still list it. */
  void evictPages(IndexCache cache) {
    PageTable table = packing == null || packing.segmentCount == 0 ? pageTable : null;
    for (int page = 0; table != null && page < table.getPageCount(); page++) {
      cache.removePage(table.getHandle(page));
    }
  }
}
