package io.batondb.core.stream;

import io.batondb.core.port.RowBatch;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Everything but the rows that a partition derives from its stream. It is equal on all replicas of
 * both clusters.
 */
public final class PartitionState {
  private static final long SWEEP_INTERVAL_MILLIS = 60_000;

  private StreamHead head = StreamHead.EMPTY;
  private long clock;
  private final List<RoleEntry> roleHistory = new ArrayList<>(List.of(RoleEntry.NONE));
  private final CursorTable cursors = new CursorTable();
  private final Map<Integer, Long> firstPositionsByTable = new HashMap<>();

  public StreamHead getHead() {
    return head;
  }

  /** Returns the highest row version in the partition. */
  public long getClock() {
    return clock;
  }

  public CursorTable getCursors() {
    return cursors;
  }

  /** Returns the position of the first row of {@code tableId}, or 0 if it has none. */
  public long getFirstPosition(int tableId) {
    return firstPositionsByTable.getOrDefault(tableId, 0L);
  }

  /**
   * Applies the next committed record, and adds its rows to {@code rows}. It repeats the role and
   * sequence checks of admission.
   *
   * @throws IllegalStateException if the record should never have been admitted
   */
  public void applyRecord(StreamRecord record, List<RowBatch> rows) {
    StreamHead previous = head;
    head = previous.advance(record);
    if (head.role().position() == head.position()) {
      roleHistory.add(head.role());
    }
    record.forEachBatch((batch, position) -> {
      cursors.advance(batch, record.getEpoch(), position, head.timeMillis());
      clock = Math.max(clock, batch.version());
      if (batch.rows().rowCount() > 0) {
        firstPositionsByTable.computeIfAbsent(batch.tableId(), tableId -> position);
        rows.add(new RowBatch(batch.tableId(), position, batch.version(), batch.rows()));
      }
    });
    if (head.timeMillis() / SWEEP_INTERVAL_MILLIS
        != previous.timeMillis() / SWEEP_INTERVAL_MILLIS) {
      cursors.removeExpired(head.timeMillis());
    }
  }

  public void writeTo(ByteBuf output) {
    output.writeInt(roleHistory.size());
    roleHistory.forEach(role -> StateEncoding.writeRole(output, role));
    output
        .writeLong(head.position())
        .writeLong(head.checksum())
        .writeLong(head.byteCount())
        .writeLong(head.timeMillis());
    output.writeLong(clock).writeInt(firstPositionsByTable.size());
    firstPositionsByTable.forEach(
        (tableId, position) -> output.writeInt(tableId).writeLong(position));
    cursors.writeTo(output);
  }

  public static PartitionState readFrom(ByteBuf input) {
    var state = new PartitionState();
    state.roleHistory.clear();
    for (int count = input.readInt(); count > 0; count--) {
      state.roleHistory.add(StateEncoding.readRole(input));
    }
    state.head =
        new StreamHead(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            state.roleHistory.getLast());
    state.clock = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      state.firstPositionsByTable.put(input.readInt(), input.readLong());
    }
    state.cursors.readFrom(input);
    return state;
  }
}
