package io.batondb.core.partition.loss;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.Cursor;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.LostChunk;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Reads from the cursors which chunks each load had saved in a tail that has left the log.
 *
 * <p>The markers are exported after all rows, and those of a load from its last chunk down. So an
 * export that has any marker of a load has its rows and its last marker, even after a later loss.
 */
final class StoredChunkScan {
  private final AppliedLog log;
  private final byte[] markerKey;
  private final Deque<Cursor> loads = new ArrayDeque<>();

  /** How many chunks of the first load have been read. */
  private long readCount;

  StoredChunkScan(AppliedLog log, int partitionCount) {
    this.log = log;
    markerKey = LostRow.createMarkerKey(log.getPartition(), partitionCount);
  }

  /**
   * Selects the loads that have written after {@code cutPosition}, unless rows have lost their
   * positions since. The export omits such rows, so their loads must send them again.
   */
  void selectLoads(long cutPosition) {
    if (log.getKeyspaces().getCopiedPosition() <= cutPosition
        && log.getState().getRepair().position() <= cutPosition) {
      log.getState()
          .getCursors()
          .streamCursors(ProducerId.Kind.LOAD)
          .filter(load -> load.receipt().position() > cutPosition)
          .forEach(loads::add);
    }
  }

  boolean isFinished() {
    return loads.isEmpty();
  }

  List<LostRow> readPage() {
    var markers = new ArrayList<LostRow>();
    while (!isFinished() && markers.size() < Limits.MAX_PAGE_ROWS) {
      Cursor load = loads.getFirst();
      long sequence = load.sequence() - readCount++;
      // The first chunk whose hash is kept stands for all earlier ones.
      long previous = findHash(load, sequence - 1) == 0 ? 0 : sequence - 1;
      markers.add(
          LostRow.forStoredChunk(
              load.tableId(),
              new LostBatch(load.receipt().version(), load.producer(), sequence),
              new LostChunk(previous, 0, findHash(load, sequence)),
              markerKey));
      if (previous == 0) {
        loads.removeFirst();
        readCount = 0;
      }
    }
    return markers;
  }

  private long findHash(Cursor load, long sequence) {
    return log.getState()
        .getCursors()
        .findContentHash(Batch.forSkip(load.producer(), 0, sequence, 0, load.tableId(), 0));
  }
}
