package io.batondb.storage.rows;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows of one run that lie in an interval. It starts before the first, and reads
 * no block whose separators exclude the interval.
 */
final class RunCursor {
  private final Run run;
  private final int tableId;

  /** In terms of the run's keys, which have a table id if it is packed. */
  private final KeyInterval interval;

  private final @Nullable IndexCache cache;
  private final boolean uncached;
  private final CursorBuffers buffers = CursorBuffers.acquireBuffers();
  private final IndexPage page = buffers.page;
  private final RunBlock block;
  private int pageIndex = -1;
  private int rowIndex;
  private boolean ended;
  private boolean released;

  /** The hash of the current row, which decides most comparisons. */
  private long hash;

  /** Scans and compactions have no {@code cache}, because they would evict the look-ups' pages. */
  RunCursor(Run run, KeyInterval interval, @Nullable IndexCache cache) {
    this(run, 0, interval, cache, false);
    if (run.isPacked()) {
      throw new IllegalArgumentException(
          "runId=" + run.getDescriptor().id() + " is packed, and needs a tableId");
    }
  }

  /**
   * @param tableId selects the rows of a packed run
   * @param uncached whether to bypass the page cache
   */
  RunCursor(
      Run run, int tableId, KeyInterval interval, @Nullable IndexCache cache, boolean uncached) {
    this.uncached = uncached;
    this.run = run;
    this.tableId = tableId;
    this.interval = run.isPacked() ? Packing.packInterval(tableId, interval) : interval;
    this.cache = cache;
    block = new RunBlock(run, buffers, uncached);
  }

  /** Recycles the cursor's memory. It is optional, and ends the use of the cursor and its row. */
  void releaseBuffers() {
    if (!released) {
      released = true;
      buffers.releaseBuffers();
    }
  }

  Run getRun() {
    return run;
  }

  /** Returns the current row. Its value may have only its header, until {@link #loadRow}. */
  StoredRow getRow() {
    return block.getRow();
  }

  StoredRow loadRow() throws IOException {
    return block.loadPayload();
  }

  int getRowBytes() {
    return block.getRowBytes();
  }

  int compareKey(RunCursor other) {
    return hash != other.hash
        ? Long.compareUnsigned(hash, other.hash)
        : getRow().compareKey(other.getRow());
  }

  /**
   * Returns whether the current mutation replaces that of {@code other}, which has the same key.
   */
  boolean supersedes(RunCursor other) throws IOException {
    int order = getRow().compareValueHeader(other.getRow());
    return order != 0 ? order > 0 : loadRow().supersedes(other.loadRow());
  }

  /** Starts the read of the block that the first {@link #advance} needs. */
  void prefetchFirstBlock() throws IOException {
    byte[] key = interval.reverse() ? interval.getUpper() : interval.lower();
    run.loadPage(run.getPageTable().findPage(key), page, cache, uncached);
    page.seekBlock(key);
    if (page.getBlockBytes() > 0) {
      run.prefetchBytes(page.getBlockOffset(), page.getBlockBytes());
    }
  }

  /** Moves to the next row, and returns false if there is none. */
  boolean advance() throws IOException {
    if (pageIndex >= 0) {
      rowIndex += interval.reverse() ? -1 : 1;
    } else if (interval.reverse()) {
      seekRow(interval.getUpper());
      rowIndex--;
    } else {
      seekRow(interval.lower());
    }
    return selectRow();
  }

  /**
   * Moves forward to the key of {@code target}, and returns whether the run has it. The targets
   * must ascend. Blocks between two distant targets are not read.
   */
  boolean advanceTo(RunCursor target) throws IOException {
    while (!ended && (pageIndex < 0 || compareKey(target) < 0)) {
      if (pageIndex >= 0 && rowIndex + 1 < block.getRowCount()) {
        rowIndex++;
      } else {
        byte[] key = target.getRow().copyOrderedKey();
        seekRow(run.isPacked() ? Packing.packKey(tableId, key) : key);
      }
      selectRow();
    }
    return !ended && compareKey(target) == 0;
  }

  private void seekRow(byte[] key) throws IOException {
    loadPage(run.getPageTable().findPage(key));
    page.seekBlock(key);
    block.loadBlock(page);
    rowIndex = block.findRow(key);
  }

  private void loadPage(int index) throws IOException {
    if (index != pageIndex) {
      run.loadPage(index, page, cache, uncached);
      pageIndex = index;
    }
  }

  /** Selects {@code rowIndex}, which may be one beyond either end of the block. */
  private boolean selectRow() throws IOException {
    boolean exists =
        rowIndex < 0 ? moveToPreviousBlock() : rowIndex < block.getRowCount() || moveToNextBlock();
    ended = !exists || !interval.contains(block.selectRow(rowIndex));
    if (ended) {
      block.clearRow();
    } else {
      block.unpackKey();
      hash = getRow().getHash();
    }
    return !ended;
  }

  private boolean moveToNextBlock() throws IOException {
    byte[] upper = interval.upper();
    PageTable table = run.getPageTable();
    if (page.hasNextBlock()) {
      if (upper != null && page.compareNextSeparator(upper) >= 0) {
        return false;
      }
      page.moveToNextBlock();
    } else if (upper == null
        ? pageIndex + 1 < table.getPageCount()
        : table.startsAtOrBefore(pageIndex + 1, upper)) {
      loadPage(pageIndex + 1);
    } else {
      return false;
    }
    block.loadBlock(page);
    rowIndex = 0;
    return true;
  }

  /** The first block of a run has an empty separator. */
  private boolean moveToPreviousBlock() throws IOException {
    if (page.compareSeparator(interval.lower()) <= 0) {
      return false;
    }
    if (page.getBlockIndex() > 0) {
      page.moveToBlock(page.getBlockIndex() - 1);
    } else {
      loadPage(pageIndex - 1);
      page.moveToBlock(Integer.MAX_VALUE);
    }
    block.loadBlock(page);
    rowIndex = block.getRowCount() - 1;
    return true;
  }
}
