package io.batondb.producer.loss;

import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The loads of one partition whose lost rows may have left the log. Such a row is exported without
 * its producer, and only its table and version show its load.
 */
final class StoredLoads {
  private final ActivePartition partition;
  private final long epoch;
  private final Map<ProducerId, LostRow> lastMarkers = new LinkedHashMap<>();
  private final Map<TableVersion, List<LostRow>> lastMarkersByVersion = new HashMap<>();

  private record TableVersion(int tableId, long version) {
    TableVersion(LostRow row) {
      this(row.tableId(), row.version());
    }
  }

  StoredLoads(ActivePartition partition) {
    this(partition, partition.epoch());
  }

  StoredLoads(ActivePartition partition, long epoch) {
    this.partition = partition;
    this.epoch = epoch;
  }

  /** Must complete before any other call. */
  void readMarkers(Runnable onRead) {
    if (epoch == partition.epoch() && partition.exportComplete()) {
      onRead.run();
      return;
    }
    int partitionCount =
        Objects.requireNonNull(partition.router().getView()).topology().partitionCount();
    byte[] markerKey = LostRow.createMarkerKey(partition.range().partition(), partitionCount);
    readMarkers(new RowRange(markerKey, null, null, false), onRead);
  }

  private void readMarkers(RowRange range, Runnable onRead) {
    partition.readExport(
        epoch,
        range,
        (rows, remainingRange) -> {
          // The markers of a load are in the order of their sequences.
          rows.stream()
              .filter(LostRow::isStoredChunk)
              .forEach(marker -> lastMarkers.put(marker.producer(), marker));
          if (remainingRange != null) {
            readMarkers(remainingRange, onRead);
          } else {
            lastMarkersByVersion.putAll(
                getLastMarkers().stream().collect(Collectors.groupingBy(TableVersion::new)));
            onRead.run();
          }
        });
  }

  Collection<LostRow> getLastMarkers() {
    return lastMarkers.values();
  }

  /**
   * Returns the last marker of each load that may have written {@code row}, if it has no producer.
   */
  List<LostRow> findCandidates(LostRow row) {
    return row.hasUnknownProducer()
        ? lastMarkersByVersion.getOrDefault(new TableVersion(row), List.of())
        : List.of();
  }

  /**
   * Returns the batch that a producer must have sent again before it can outrank {@code row}. A row
   * from the row store is the last of its key, so it counts as part of its load's last lost chunk.
   */
  LostBatch findBatch(LostRow row) {
    List<LostRow> candidates = findCandidates(row);
    return (candidates.size() == 1 ? candidates.getFirst() : row).getBatch();
  }
}
