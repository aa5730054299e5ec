package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps (keyspace, table) to segments. Only the owner thread uses it.
 *
 * <p>It is checkpointed with the states, so a drop becomes durable together with them. The catalog
 * holds a reference to a dropped segment until then.
 */
final class SegmentCatalog {
  private final Map<Integer, Map<Integer, Shared<Segment>>> segmentsByKeyspace = new HashMap<>();

  /**
   * The same segments by {@link #createIndexKey}. With many tables, a write has fewer cache misses
   * here.
   */
  private final LongObjectMap<Segment> segmentIndex = new LongObjectHashMap<>();

  /**
   * Lets a new segment, such as a snapshot's, use expiry windows before it has a retention of its
   * own.
   */
  private final Map<Integer, ExpiryRule> rulesByTable = new HashMap<>();

  private final Consumer<Segment> deleter;
  private List<Shared<Segment>> droppedSegments = new ArrayList<>();
  private long nextSegmentId;

  /** Null after a change. */
  private @Nullable List<StoreMetadata.SegmentEntry> cachedEntries;

  /**
   * {@code deleter} gets each dropped segment that neither the checkpointed catalog, a read nor a
   * snapshot refers to.
   */
  SegmentCatalog(StoreMetadata metadata, Consumer<Segment> deleter) {
    this.deleter = deleter;
    nextSegmentId = metadata.getFirstSegmentId();
    metadata
        .segments()
        .forEach(entry -> addSegment(entry.keyspace(), entry.tableId(), entry.segmentId()));
  }

  private Shared<Segment> addSegment(int keyspace, int tableId, long segmentId) {
    var segment =
        new Shared<>(
            new Segment(
                segmentId, keyspace, tableId, new Retention(rulesByTable.get(tableId), 0, 0)),
            deleter);
    segmentsByKeyspace.computeIfAbsent(keyspace, _ -> new HashMap<>()).put(tableId, segment);
    segmentIndex.put(createIndexKey(keyspace, tableId), segment.get());
    cachedEntries = null;
    return segment;
  }

  /** Returns the segments of {@code keyspace} by table id. */
  Map<Integer, Shared<Segment>> getSegments(int keyspace) {
    return segmentsByKeyspace.getOrDefault(keyspace, Map.of());
  }

  Segment getOrCreateSegment(int keyspace, int tableId) {
    Segment segment = segmentIndex.get(createIndexKey(keyspace, tableId));
    return segment != null ? segment : addSegment(keyspace, tableId, takeSegmentId()).get();
  }

  /** The odd factor keeps the keys distinct, and mixes their bits, which the map does not do. */
  private static long createIndexKey(int keyspace, int tableId) {
    return (((long) keyspace << Integer.SIZE) | Integer.toUnsignedLong(tableId))
        * 0x9e3779b97f4a7c15L;
  }

  private long takeSegmentId() {
    if ((int) (nextSegmentId + 1) == 0) {
      throw new IllegalStateException("this run has no segment id left; restart the server");
    }
    return nextSegmentId++;
  }

  /** Returns the segment if it exists and {@code retention} is new to it, else null. */
  @Nullable Segment setRetention(int keyspace, int tableId, Retention retention) {
    Shared<Segment> segment = getSegments(keyspace).get(tableId);
    if (segment == null || segment.get().getRetention().equals(retention)) {
      return null;
    }
    rulesByTable.compute(tableId, (_, _) -> retention.rule());
    segment.get().setRetention(retention);
    return segment.get();
  }

  void dropKeyspace(int keyspace) {
    getSegments(keyspace)
        .keySet()
        .forEach(tableId -> segmentIndex.remove(createIndexKey(keyspace, tableId)));
    droppedSegments.addAll(getSegments(keyspace).values());
    segmentsByKeyspace.remove(keyspace);
    cachedEntries = null;
  }

  void dropTable(int keyspace, int tableId) {
    if (getSegments(keyspace).containsKey(tableId)) {
      droppedSegments.add(getSegments(keyspace).remove(tableId));
      rulesByTable.remove(tableId);
      cachedEntries = null;
      segmentIndex.remove(createIndexKey(keyspace, tableId));
    }
  }

  int getSegmentCount() {
    return segmentIndex.size();
  }

  boolean hasUncheckpointedDrops() {
    return !droppedSegments.isEmpty();
  }

  /** Hands over the references to the segments that were dropped since the last call. */
  List<Shared<Segment>> takeDroppedSegments() {
    List<Shared<Segment>> segments = droppedSegments;
    droppedSegments = new ArrayList<>();
    return segments;
  }

  List<StoreMetadata.SegmentEntry> listEntries() {
    if (cachedEntries != null) {
      return cachedEntries;
    }
    List<StoreMetadata.SegmentEntry> entries = new ArrayList<>();
    segmentsByKeyspace.forEach((keyspace, tables) ->
        tables.forEach((tableId, segment) ->
            entries.add(new StoreMetadata.SegmentEntry(keyspace, tableId, segment.get().getId()))));
    cachedEntries = List.copyOf(entries);
    return cachedEntries;
  }
}
