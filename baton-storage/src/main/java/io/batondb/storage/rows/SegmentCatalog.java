package io.batondb.storage.rows;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Maps (keyspace, table) to segments. Only the owner thread uses it.
 *
 * <p>It is saved with the states, so a drop becomes durable together with them. The catalog holds a
 * reference to a dropped segment until then.
 */
final class SegmentCatalog {
  private final Map<Integer, Map<Integer, Shared<Segment>>> segmentsByKeyspace = new HashMap<>();
  private final Consumer<Segment> deleter;
  private List<Shared<Segment>> droppedSegments = new ArrayList<>();
  private long nextSegmentId;

  /**
   * {@code deleter} gets each dropped segment that neither the saved catalog, a read nor a snapshot
   * refers to.
   */
  SegmentCatalog(StoreMetadata metadata, Consumer<Segment> deleter) {
    this.deleter = deleter;
    nextSegmentId = metadata.getFirstSegmentId();
    metadata
        .segments()
        .forEach(entry -> addSegment(entry.keyspace(), entry.tableId(), entry.segmentId()));
  }

  private Shared<Segment> addSegment(int keyspace, int tableId, long segmentId) {
    var segment = new Shared<>(new Segment(segmentId), deleter);
    segmentsByKeyspace.computeIfAbsent(keyspace, _ -> new HashMap<>()).put(tableId, segment);
    return segment;
  }

  /** Returns the segments of {@code keyspace} by table id. */
  Map<Integer, Shared<Segment>> getSegments(int keyspace) {
    return segmentsByKeyspace.getOrDefault(keyspace, Map.of());
  }

  Segment getOrCreateSegment(int keyspace, int tableId) {
    Shared<Segment> segment = getSegments(keyspace).get(tableId);
    return (segment != null ? segment : addSegment(keyspace, tableId, nextSegmentId++)).get();
  }

  void dropKeyspace(int keyspace) {
    droppedSegments.addAll(getSegments(keyspace).values());
    segmentsByKeyspace.remove(keyspace);
  }

  void dropTable(int keyspace, int tableId) {
    if (getSegments(keyspace).containsKey(tableId)) {
      droppedSegments.add(getSegments(keyspace).remove(tableId));
    }
  }

  boolean hasUnsavedDrops() {
    return !droppedSegments.isEmpty();
  }

  /** Hands over the references to the segments that were dropped since the last call. */
  List<Shared<Segment>> takeDroppedSegments() {
    List<Shared<Segment>> segments = droppedSegments;
    droppedSegments = new ArrayList<>();
    return segments;
  }

  List<StoreMetadata.SegmentEntry> listEntries() {
    List<StoreMetadata.SegmentEntry> entries = new ArrayList<>();
    segmentsByKeyspace.forEach((keyspace, tables) ->
        tables.forEach((tableId, segment) ->
            entries.add(new StoreMetadata.SegmentEntry(keyspace, tableId, segment.get().getId()))));
    return entries;
  }
}
