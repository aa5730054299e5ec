package io.batondb.core.partition.log;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row store keyspaces of one replica. A snapshot is written to a new keyspace, and installed by
 * a change of the checkpointed state, so a crash leaves either all of the old rows or all of the
 * new ones. An incremental snapshot is installed in the same way, and then merged into the live
 * keyspace.
 */
public final class Keyspaces {
  private static final int GENERATION_COUNT = Integer.MAX_VALUE / Limits.MAX_PARTITION_COUNT;

  /**
   * The distance from the live keyspace to the one that a snapshot from the group's leader is
   * written to.
   */
  private static final int RESTORE_OFFSET = 2;

  /** The same for an incremental snapshot, whose rows a later restore must not discard. */
  private static final int INCREMENT_OFFSET = 4;

  private final int partition;
  private final RowStore rowStore;
  private final IntFunction<@Nullable ExpiryRule> findExpiryRule;
  private final CheckpointParts checkpointParts;
  private int generation;
  private long dropCount;
  private long copiedPosition;
  private long raisedPosition;
  private @Nullable Increment increment;
  private long mergedPageCount;

  /** The tables of the keyspace that is being staged through the log, or null if there is none. */
  private @Nullable SortedSet<Integer> stagedTables;

  /** The tables to which a snapshot or a rewind has copied rows. The stream may not name them. */
  private SortedSet<Integer> copiedTables = new TreeSet<>();

  Keyspaces(int partition, RowStore rowStore, IntFunction<@Nullable ExpiryRule> findExpiryRule) {
    this.findExpiryRule = findExpiryRule;
    this.partition = partition;
    this.rowStore = rowStore;
    checkpointParts = new CheckpointParts(partition);
  }

  /** Returns what the replica keeps in the row store beside its rows and its root state. */
  public CheckpointParts getCheckpointParts() {
    return checkpointParts;
  }

  public int getLive() {
    return getKeyspace(0);
  }

  public int getStaged() {
    return getKeyspace(1);
  }

  private int getKeyspace(int offset) {
    return (generation + offset) % GENERATION_COUNT * Limits.MAX_PARTITION_COUNT + partition;
  }

  /** Returns null unless a keyspace is being staged. */
  public @Nullable List<Integer> findStagedTables() {
    return stagedTables == null ? null : List.copyOf(stagedTables);
  }

  /** Returns how many keyspaces have been dropped since start-up. */
  public long getDropCount() {
    return dropCount;
  }

  /**
   * Returns the position up to which copied rows have lost their own. Each row from later in the
   * stream is stored with at least its own position.
   */
  public long getCopiedPosition() {
    return copiedPosition;
  }

  /**
   * Returns the highest position that a snapshot may have given to an earlier row. A row with a
   * higher position was written by the record at that position.
   */
  public long getRaisedPosition() {
    return raisedPosition;
  }

  /**
   * Returns, in ascending order, {@code streamTables} and those with copied rows, unless dropped.
   */
  public List<Integer> listLiveTables(Set<Integer> streamTables, Predicate<Integer> isDropped) {
    copiedTables.removeIf(isDropped);
    return Stream.concat(streamTables.stream().filter(isDropped.negate()), copiedTables.stream())
        .distinct()
        .sorted()
        .toList();
  }

  void setCopiedPosition(long position) {
    copiedPosition = position;
  }

  boolean isDamaged() {
    return rowStore.isDamaged(getLive())
        || rowStore.isDamaged(getStaged())
        || (increment != null && rowStore.isDamaged(increment.getKeyspace()));
  }

  boolean isMerging() {
    return increment != null;
  }

  /** Returns whether the increment is from the group's leader, so that no log entry repeats it. */
  boolean isMergingRestore() {
    return increment != null && increment.getKeyspace() != getStaged();
  }

  /** Returns how many pages have been merged since start-up. */
  public long getMergedPageCount() {
    return mergedPageCount;
  }

  /** Merges the next page of the increment, and runs {@code onFinished} later. */
  void mergeNextPage(int rowLimit, Runnable onFinished) {
    Increment current = Objects.requireNonNull(increment);
    current.readNextBatch(
        rowStore,
        rowLimit,
        batch -> {
          if (current.equals(increment)) {
            rowStore.write(getLive(), List.of(batch));
            mergedPageCount++;
            continueMerge(current);
          }
          onFinished.run();
        },
        onFinished);
  }

  private void continueMerge(Increment next) {
    increment = next.isMerged() ? null : next;
    if (increment == null) {
      dropKeyspace(next.getKeyspace());
    }
  }

  void installStagedIncrement(long position) {
    List<Integer> tableIds =
        Objects.requireNonNull(findStagedTables(), "no keyspace is being staged");
    stagedTables = null;
    beginMerge(getStaged(), position, tableIds);
  }

  private void beginMerge(int keyspace, long position, List<Integer> tableIds) {
    raisedPosition = Math.max(raisedPosition, position);
    continueMerge(new Increment(keyspace, position, tableIds));
  }

  private void dropKeyspace(int keyspace) {
    dropCount++;
    rowStore.dropKeyspace(keyspace);
  }

  void beginStaging() {
    dropKeyspace(getStaged());
    stagedTables = new TreeSet<>();
  }

  void stageRows(int tableId, RowBlock rows) {
    Objects.requireNonNull(stagedTables, "no keyspace is being staged").add(tableId);
    writeRows(getStaged(), tableId, rows);
    declareExpiryRule(getStaged(), tableId);
  }

  void cancelStaging() {
    if (stagedTables != null) {
      stagedTables = null;
      dropKeyspace(getStaged());
    }
  }

  /** Keeps the tables during a rewind, which ends by installing a state that may lack them. */
  void pruneCopiedTables(Set<Integer> streamTables) {
    if (copiedPosition != Long.MAX_VALUE) {
      copiedTables.removeAll(streamTables);
    }
  }

  void installStaged() {
    copiedTables = Objects.requireNonNull(stagedTables, "no keyspace is being staged");
    advanceGeneration(1, null);
  }

  void replaceRows(int tableId, RowBlock keys, RowBlock rows) {
    copiedTables.add(tableId);
    rowStore.removeKeys(getLive(), tableId, keys);
    writeRows(getLive(), tableId, rows);
  }

  public void dropAll() {
    increment = null;
    beginRestore();
    dropKeyspace(getStaged());
    dropKeyspace(getLive());
  }

  /** Discards what an earlier snapshot from the group's leader has left. */
  public void beginRestore() {
    dropKeyspace(getKeyspace(RESTORE_OFFSET));
    dropKeyspace(getKeyspace(RESTORE_OFFSET + 1));
    if (increment == null) {
      dropKeyspace(getKeyspace(INCREMENT_OFFSET));
    }
  }

  /** Discards the rows of a snapshot from the group's leader that will not be finished, if any. */
  public void cancelRestore() {
    if (hasRows(RESTORE_OFFSET)
        || hasRows(RESTORE_OFFSET + 1)
        || (increment == null && hasRows(INCREMENT_OFFSET))) {
      beginRestore();
    }
  }

  private boolean hasRows(int offset) {
    return !rowStore.listTables(getKeyspace(offset)).isEmpty();
  }

  public void restoreRows(boolean staged, int tableId, RowPage page) {
    writePage(RESTORE_OFFSET + (staged ? 1 : 0), tableId, page);
  }

  public void restoreIncrementRows(int tableId, RowPage page) {
    writePage(INCREMENT_OFFSET, tableId, page);
  }

  private void writePage(int offset, int tableId, RowPage page) {
    rowStore.write(
        getKeyspace(offset), List.of(new RowBatch(tableId, 0, 0, page.rows(), page.positions())));
    declareExpiryRule(getKeyspace(offset), tableId);
  }

  /**
   * Lets the row store write a snapshot's rows to expiry windows. The keyspace has no checkpointed
   * stream time until it is installed, so nothing in it may be reclaimed.
   */
  private void declareExpiryRule(int keyspace, int tableId) {
    rowStore.setRetention(keyspace, tableId, new Retention(findExpiryRule.apply(tableId), 0, 0));
  }

  /** Must be followed at once by {@link AppliedLog#restore}. */
  public void finishIncrementRestore(long position, List<Integer> tableIds) {
    cancelStaging();
    beginMerge(getKeyspace(INCREMENT_OFFSET), position, tableIds);
  }

  /** Must be followed at once by {@link AppliedLog#restore}. */
  public void finishRestore(
      long position,
      List<Integer> restoredTables,
      @Nullable List<Integer> restoredStagedTables,
      long senderCopiedPosition) {
    copiedTables = new TreeSet<>(restoredTables);
    copiedPosition = senderCopiedPosition;
    raisedPosition = position;
    advanceGeneration(RESTORE_OFFSET, restoredStagedTables);
  }

  /**
   * A drop becomes durable together with the next checkpointed state, which no longer refers to the
   * keyspace.
   */
  private void advanceGeneration(int offset, @Nullable List<Integer> nextStagedTables) {
    increment = null;
    dropKeyspace(getKeyspace(INCREMENT_OFFSET));
    for (int skipped = 0; skipped < offset; skipped++) {
      dropKeyspace(getKeyspace(skipped));
    }
    generation = (generation + offset) % GENERATION_COUNT;
    stagedTables = nextStagedTables == null ? null : new TreeSet<>(nextStagedTables);
  }

  /**
   * A copied row gets a position below that of every row that the stream brings later, which
   * therefore wins a tie.
   */
  private void writeRows(int keyspace, int tableId, RowBlock rows) {
    if (rows.rowCount() > 0) {
      rowStore.write(keyspace, List.of(RowBatch.copyAt(tableId, rows, 0)));
    }
  }

  void writeTo(ByteBuf output) {
    WireFields.writeNullable(
        stagedTables,
        output.writeInt(generation),
        (tables, buffer) -> WireFields.writeList(tables, buffer, (id, out) -> out.writeInt(id)));
  }

  void writeCopyState(ByteBuf output) {
    WireFields.writeNullable(increment, output.writeLong(copiedPosition), Increment::writeTo);
    WireFields.writeList(copiedTables, output, (id, buffer) -> buffer.writeInt(id));
    output.writeLong(raisedPosition);
  }

  /**
   * Release 0.1.0 has checkpointed none, so any of its rows up to {@code headPosition} may be a
   * copy.
   */
  void readCopyState(ByteBuf input, long headPosition) {
    copiedPosition = input.isReadable() ? input.readLong() : headPosition;
    increment = input.isReadable() ? WireFields.readNullable(input, Increment::readFrom) : null;
    if (input.isReadable()) {
      copiedTables.addAll(WireFields.readList(input, ByteBuf::readInt));
    }
    // Checkpoints before version 3 end here.
    raisedPosition = input.isReadable() ? input.readLong() : headPosition;
  }

  void readFrom(ByteBuf input) {
    generation = input.readInt();
    stagedTables =
        WireFields.readNullable(
            input, buffer -> new TreeSet<>(WireFields.readList(buffer, ByteBuf::readInt)));
  }
}
