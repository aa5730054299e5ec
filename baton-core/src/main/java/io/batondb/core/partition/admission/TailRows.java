package io.batondb.core.partition.admission;

import io.batondb.core.message.RoleEntry;
import io.batondb.core.partition.ReadBudget;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row that a key has at the end of a leader's log, by merging its stored row with the
 * writes that are appended and not yet applied.
 *
 * <p>It indexes those writes only for the tables that have had a recent look-up, so other tables
 * pay nothing. It sees only batches, and is replaced once another record may have changed rows.
 */
final class TailRows {
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RoleEntry role;
  private final long unobservedPosition;
  private final Consumer<Batch> observer = this::indexBatch;
  private final Map<Integer, TableIndex> tables = new HashMap<>();

  /** The indexed rows in the order of their positions. */
  private final Deque<AppendedRow> appendedRows = new ArrayDeque<>();

  /** The look-ups that wait until the writes from before their table's index are applied. */
  private final Deque<Entry> deferredReads = new ArrayDeque<>();

  private long storedBytes;
  private boolean closed;

  /** Has every write after {@code startPosition} that is not applied yet. */
  private static final class TableIndex {
    final int tableId;
    final long startPosition;
    final Map<EntryKey, Entry> entries = new HashMap<>();

    /** The range deletes that are not applied yet, in the order of their positions. */
    final Deque<AppendedRange> ranges = new ArrayDeque<>(0);

    long lastUsedNanos;
    int pinCount;

    TableIndex(int tableId, long startPosition) {
      this.tableId = tableId;
      this.startPosition = startPosition;
    }

    Entry getOrAddEntry(byte[] keyBytes) {
      var key = new EntryKey(keyBytes);
      Entry entry = entries.get(key);
      if (entry == null) {
        entry = new Entry(this, key);
        entries.put(key, entry);
        for (AppendedRange range : ranges) {
          range.applyTo(entry);
        }
      }
      return entry;
    }
  }

  private record AppendedRow(Entry entry, long position) {}

  private record AppendedRange(RowRange range, long version, long position) {
    void applyTo(Entry entry) {
      if (version > entry.row.version() && range.containsKey(entry.key.getBytes())) {
        entry.row = new CurrentRow(version, null);
      }
    }
  }

  /** One key. It follows every write for as long as it is pinned. */
  static final class Entry {
    private final TableIndex table;
    private final EntryKey key;
    private CurrentRow row = CurrentRow.NONE;

    /** Whether {@link #row} outranks or includes the stored row. */
    private boolean complete;

    private long position;
    private int pinCount;
    private int storedBytes;

    /** Null unless a read is deferred or running. */
    private @Nullable List<ReadListener> listeners;

    private Entry(TableIndex table, EntryKey key) {
      this.table = table;
      this.key = key;
    }

    /** Returns null until the stored row has been read, unless a write has replaced it. */
    @Nullable CurrentRow findRow() {
      return complete ? row : null;
    }
  }

  /** Learns of the end of a read, never inside the call that has asked for it. */
  interface ReadListener {
    /** {@code failure} is null if the entry has its row. */
    void onRead(@Nullable BatonException failure);
  }

  TailRows(ShardContext context, AppliedLog log, StreamTail tail) {
    this.context = context;
    this.log = log;
    this.tail = tail;
    role = tail.getRole();
    unobservedPosition = tail.getUnobservedPosition();
    tail.addBatchObserver(observer);
  }

  /** Returns false once the other cluster or a time repair may have changed rows. */
  boolean isCurrent() {
    return role.equals(tail.getRole()) && unobservedPosition == tail.getUnobservedPosition();
  }

  /**
   * Returns the entry of {@code key}, which must be passed to {@link #unpinEntry}. If it lacks its
   * row, {@code listener} is called later.
   *
   * @throws BatonException OVERLOADED if the disk is too far behind
   */
  Entry pinEntry(int tableId, byte[] key, ReadListener listener) {
    TableIndex table = tables.get(tableId);
    if (table == null) {
      table = new TableIndex(tableId, tail.getPosition());
      tables.put(tableId, table);
    }
    table.lastUsedNanos = context.getNanoTime();
    Entry entry = table.getOrAddEntry(key);
    if (!entry.complete) {
      if (entry.listeners == null) {
        requestRead(entry);
        entry.listeners = new ArrayList<>(1);
      }
      entry.listeners.add(listener);
    }
    entry.pinCount++;
    table.pinCount++;
    return entry;
  }

  /**
   * Must be followed by {@link #removeIfUnused}. A write of the key in between reuses the entry.
   */
  void unpinEntry(Entry entry) {
    entry.pinCount--;
    entry.table.pinCount--;
    if (isUnused(entry)) {
      releaseStoredBytes(entry);
    }
  }

  private void requestRead(Entry entry) {
    if (entry.table.startPosition > log.getHead().position()) {
      deferredReads.add(entry);
      return;
    }
    try {
      startRead(entry);
    } catch (BatonException exception) {
      removeIfUnused(entry);
      throw exception;
    }
  }

  private void startRead(Entry entry) {
    int tableId = entry.table.tableId;
    RowRange range = RowRange.forKey(entry.key.getBytes());
    Retention retention =
        Retention.atTime(
            context.getView().findExpiryRule(tableId), log.getHead().timeMillis() * 1000, 0);
    var read = new StoredRowRead(entry, context.memory().getReads().getQueue(range));
    context
        .rowStore()
        .read(
            log.getKeyspaces().getLive(),
            new RowQuery(tableId, range, 1, /* includeTombstones= */ true, retention)
                .withRangeMode(RowQuery.RangeMode.AS_TOMBSTONE),
            /* onRead= */ read,
            /* onDamaged= */ read);
  }

  /** A class is cheaper than capturing lambdas. See journal/request-path-cost.md. */
  private final class StoredRowRead implements Consumer<RowPage>, Runnable {
    private final Entry entry;
    private final ReadBudget.StoreQueue queue;
    private final ReadBudget.QueuedRead queuedRead;

    StoredRowRead(Entry entry, ReadBudget.StoreQueue queue) {
      this.entry = entry;
      this.queue = queue;
      queuedRead = queue.addRead(context.getNanoTime());
    }

    @Override
    public void accept(RowPage page) {
      queue.removeRead(queuedRead);
      if (context.memory().canKeepStoredRow()) {
        mergeStoredRow(entry, page.rows());
        finishRead(entry, null);
      } else {
        finishRead(
            entry,
            new BatonException(
                ErrorCode.OVERLOADED,
                "server=%s holds too many rows of waiting updates"
                    .formatted(context.self().name())));
      }
    }

    /** Runs if the rows are damaged. */
    @Override
    public void run() {
      queue.removeRead(queuedRead);
      finishRead(entry, log.createDamageException());
    }
  }

  /** The read may have seen indexed writes too. Of equal versions, the indexed one is the later. */
  private void mergeStoredRow(Entry entry, RowBlock rows) {
    RowBlock.Reader stored = rows.createReader();
    if (!closed
        && !entry.complete
        && stored.advance()
        && stored.getVersion(0) > entry.row.version()) {
      entry.row = new CurrentRow(stored.getVersion(0), stored.copyValue());
      entry.storedBytes = stored.getValueLength();
      addStoredBytes(entry.storedBytes);
    }
    entry.complete = true;
  }

  private void addStoredBytes(long byteCount) {
    storedBytes += byteCount;
    context.memory().addPendingBytes(byteCount);
  }

  private void finishRead(Entry entry, @Nullable BatonException failure) {
    List<ReadListener> listeners = Objects.requireNonNull(entry.listeners);
    entry.listeners = null;
    for (ReadListener listener : listeners) {
      if (!closed) {
        listener.onRead(failure);
      }
    }
    removeIfUnused(entry);
  }

  private void indexBatch(Batch batch) {
    TableIndex table = tables.get(batch.tableId());
    if (table == null) {
      return;
    }
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
      long version = row.getVersion(batch.version());
      if (RangeKeys.isRangeKey(batch.rows().data(), row.getKeyOffset())) {
        var range =
            new AppendedRange(RangeKeys.decodeRange(row.copyKey()), version, tail.getPosition());
        table.entries.values().forEach(range::applyTo);
        table.ranges.add(range);
        continue;
      }
      Entry entry = table.getOrAddEntry(row.copyKey());
      if (version >= entry.row.version()) {
        entry.row = new CurrentRow(version, row.copyValue());
      }
      // The leader gives a client's batch a version above all others.
      entry.complete |= !batch.producer().kind().isBulk() && version == batch.version();
      entry.position = tail.getPosition();
      appendedRows.add(new AppendedRow(entry, entry.position));
    }
  }

  /** Forgets the writes that the row store has, and starts the reads that have waited for them. */
  void advance() {
    long appliedPosition = log.getHead().position();
    while (!appendedRows.isEmpty() && appendedRows.getFirst().position() <= appliedPosition) {
      removeIfUnused(appendedRows.removeFirst().entry());
    }
    for (TableIndex table : tables.values()) {
      while (!table.ranges.isEmpty() && table.ranges.getFirst().position() <= appliedPosition) {
        table.ranges.removeFirst();
      }
    }
    while (!deferredReads.isEmpty()
        && deferredReads.getFirst().table.startPosition <= appliedPosition
        && !closed) {
      Entry entry = deferredReads.removeFirst();
      try {
        startRead(entry);
      } catch (BatonException exception) {
        finishRead(entry, exception);
      }
    }
  }

  void removeIfUnused(Entry entry) {
    if (isUnused(entry) && entry.table.entries.remove(entry.key, entry)) {
      releaseStoredBytes(entry);
    }
  }

  private boolean isUnused(Entry entry) {
    return !closed
        && entry.pinCount == 0
        && entry.listeners == null
        && entry.position <= log.getHead().position();
  }

  private void releaseStoredBytes(Entry entry) {
    addStoredBytes(-entry.storedBytes);
    entry.storedBytes = 0;
  }

  /** Stops indexing the tables without a recent look-up, and returns whether none is left. */
  boolean removeIdleTables() {
    long nowNanos = context.getNanoTime();
    tables
        .values()
        .removeIf(table -> table.pinCount == 0 && nowNanos - table.lastUsedNanos > MAX_IDLE_NANOS);
    return tables.isEmpty();
  }

  /** No listener is called afterwards. */
  void close() {
    closed = true;
    addStoredBytes(-storedBytes);
    tail.removeBatchObserver(observer);
  }
}
