package io.batondb.core.log;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The row store keyspaces of one replica. A snapshot is written to a new keyspace, and installed by
 * a change of the saved state, so a crash leaves either all of the old rows or all of the new ones.
 */
public final class Keyspaces {
  private static final int GENERATION_COUNT = Integer.MAX_VALUE / Limits.MAX_PARTITION_COUNT;

  /**
   * The distance from the live keyspace to the one that a snapshot from the group's leader is
   * written to.
   */
  private static final int RESTORE_OFFSET = 2;

  private final int partition;
  private final RowStore rowStore;
  private int generation;
  private long dropCount;

  /** The tables of the keyspace that is being staged through the log, or null if there is none. */
  private @Nullable SortedSet<Integer> stagedTables;

  Keyspaces(int partition, RowStore rowStore) {
    this.partition = partition;
    this.rowStore = rowStore;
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
  }

  void cancelStaging() {
    if (stagedTables != null) {
      stagedTables = null;
      dropKeyspace(getStaged());
    }
  }

  void installStaged() {
    Objects.requireNonNull(stagedTables, "no keyspace is being staged");
    advanceGeneration(1, null);
  }

  void replaceRows(int tableId, RowBlock keys, RowBlock rows) {
    rowStore.removeKeys(getLive(), tableId, keys);
    writeRows(getLive(), tableId, rows);
  }

  public void dropAll() {
    beginRestore();
    dropKeyspace(getStaged());
    dropKeyspace(getLive());
  }

  /** Discards what an earlier snapshot from the group's leader has left. */
  public void beginRestore() {
    dropKeyspace(getKeyspace(RESTORE_OFFSET));
    dropKeyspace(getKeyspace(RESTORE_OFFSET + 1));
  }

  public void restoreRows(boolean staged, int tableId, RowBlock rows) {
    writeRows(getKeyspace(RESTORE_OFFSET + (staged ? 1 : 0)), tableId, rows);
  }

  void finishRestore(@Nullable List<Integer> restoredStagedTables) {
    advanceGeneration(RESTORE_OFFSET, restoredStagedTables);
  }

  /**
   * A drop becomes durable together with the next saved state, which no longer refers to the
   * keyspace.
   */
  private void advanceGeneration(int offset, @Nullable List<Integer> nextStagedTables) {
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
      rowStore.write(keyspace, List.of(new RowBatch(tableId, 0, 0, rows)));
    }
  }

  void writeTo(ByteBuf output) {
    WireFields.writeNullable(
        stagedTables,
        output.writeInt(generation),
        (tables, buffer) -> WireFields.writeList(tables, buffer, (id, out) -> out.writeInt(id)));
  }

  void readFrom(ByteBuf input) {
    generation = input.readInt();
    stagedTables =
        WireFields.readNullable(
            input, buffer -> new TreeSet<>(WireFields.readList(buffer, ByteBuf::readInt)));
  }
}
