package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory description of the durable log: a summary of each group, the segments that hold its
 * entries, and the entry locations of the active segment.
 *
 * <p>Only one thread changes it, the writer after recovery. Any thread may query it; no I/O happens
 * under its lock.
 */
final class LogCatalog {
  /** A write, and the summary of its group's log after it. */
  record Change(LogWrite write, RecoveredLog result) {}

  record SealedSegment(Segment segment, long sizeBytes, long sealedAtMillis) {}

  /**
   * A range of entries in one segment.
   *
   * @param activeTable the locations to read, or null if the segment is sealed
   */
  record ReadPlan(Segment segment, long toIndex, @Nullable EntryTable activeTable) {}

  private final Map<Integer, Group> groups = new HashMap<>();
  private final Deque<SealedSegment> sealedSegments = new ArrayDeque<>();
  private final Map<Integer, EntryTable> activeTables = new TreeMap<>();
  private Segment activeSegment;
  private long activeBytes;
  private long activeEntryCount;
  private long sealedBytes;

  /** Each Raft message carries it, so the owner thread reads it without the lock. */
  private volatile long sequence;

  private static final class Group {
    RecoveredLog log = RecoveredLog.EMPTY;

    /** A retained entry is in the segment with the greatest key that is not above its index. */
    final NavigableMap<Long, Segment> extents = new TreeMap<>();

    void startExtent(long firstIndex, Segment segment) {
      while (!extents.isEmpty() && extents.lastKey() >= firstIndex) {
        extents.pollLastEntry();
      }
      if (extents.isEmpty() || !extents.lastEntry().getValue().equals(segment)) {
        extents.put(firstIndex, segment);
      }
    }

    void dropDiscardedExtents() {
      long firstIndex = log.base().index() + 1;
      Long firstKey = extents.floorKey(firstIndex);
      if (log.lastIndex() < firstIndex) {
        extents.clear();
      } else if (firstKey != null) {
        extents.headMap(firstKey).clear();
      }
    }
  }

  /** Describes a log whose active segment holds only its checkpoint. */
  LogCatalog(
      Segment activeSegment, long activeBytes, long sequence, Map<Integer, RecoveredLog> logs) {
    this.activeSegment = activeSegment;
    this.activeBytes = activeBytes;
    this.sequence = sequence;
    logs.forEach((groupId, log) -> getOrCreateGroup(groupId).log = log);
  }

  private Group getOrCreateGroup(int groupId) {
    return groups.computeIfAbsent(groupId, _ -> new Group());
  }

  /** Sets the state that a group without entries has in the next checkpoint. */
  synchronized void setState(int groupId, byte... state) {
    getOrCreateGroup(groupId).log = new RecoveredLog(LogPoint.ORIGIN, List.of(), 0, state);
  }

  /** Returns whether the group's state equals {@code state}. */
  synchronized boolean hasState(int groupId, byte... state) {
    Group group = groups.get(groupId);
    return group != null && Arrays.equals(group.log.state(), state);
  }

  /**
   * Returns the last of the entries from {@code fromIndex} that the group retains but no segment
   * holds, or 0.
   */
  synchronized long findLastMissingIndex(int groupId, long fromIndex) {
    Group group = groups.get(groupId);
    if (group == null
        || fromIndex <= group.log.base().index()
        || fromIndex > group.log.lastIndex()
        || group.extents.floorKey(fromIndex) != null) {
      return 0;
    }
    return group.extents.isEmpty() ? group.log.lastIndex() : group.extents.firstKey() - 1;
  }

  /** Registers the segments that precede the active one, oldest first, before any batch. */
  synchronized void addSealedSegment(SealedSegment sealed, SegmentIndex index) {
    sealedSegments.addLast(sealed);
    sealedBytes += sealed.sizeBytes();
    index
        .tables()
        .forEach((groupId, table) ->
            getOrCreateGroup(groupId).startExtent(table.firstIndex(), sealed.segment()));
  }

  /** Registers the durable batch of {@code changes} at the end of the active segment. */
  synchronized void addBatch(List<Change> changes) {
    long offset = activeBytes + Frame.HEADER_BYTES;
    for (Change change : changes) {
      LogWrite write = change.write();
      Group group = getOrCreateGroup(write.groupId());
      group.log = change.result();
      offset += RecordCodec.computePrefixBytes(write);
      if (!write.entries().isEmpty()) {
        activeEntryCount += write.entries().size();
        group.startExtent(write.entries().getFirst().index(), activeSegment);
        EntryTable table = activeTables.computeIfAbsent(write.groupId(), _ -> new EntryTable());
        for (LogEntry entry : write.entries()) {
          int length = RecordCodec.ENTRY_HEADER_BYTES + entry.payload().length;
          table.putEntry(entry.index(), Math.toIntExact(offset), length);
          offset += length;
        }
      }
    }
    activeBytes += Frame.computeFrameBytes(offset - activeBytes - Frame.HEADER_BYTES);
    sequence = sequence + 1;
  }

  /** Replaces the active segment, which has been sealed at {@code sealedSizeBytes}. */
  synchronized void switchSegment(long sealedSizeBytes, Segment next, long checkpointBytes) {
    sealedSegments.addLast(
        new SealedSegment(activeSegment, sealedSizeBytes, System.currentTimeMillis()));
    sealedBytes += sealedSizeBytes;
    activeSegment = next;
    activeBytes = checkpointBytes;
    activeTables.clear();
    activeEntryCount = 0;
  }

  /** Removes and returns the segments that precede every retained entry, oldest first. */
  synchronized List<SealedSegment> removeUnusedSegments() {
    long firstUsedNumber = activeSegment.number();
    for (Group group : groups.values()) {
      group.dropDiscardedExtents();
      if (!group.extents.isEmpty()) {
        firstUsedNumber = Math.min(firstUsedNumber, group.extents.firstEntry().getValue().number());
      }
    }
    List<SealedSegment> unused = new ArrayList<>();
    while (getFirstSegmentNumber() < firstUsedNumber) {
      unused.add(sealedSegments.removeFirst());
      sealedBytes -= unused.getLast().sizeBytes();
    }
    return unused;
  }

  synchronized long getFirstSegmentNumber() {
    return (sealedSegments.isEmpty() ? activeSegment : sealedSegments.getFirst().segment())
        .number();
  }

  /** Returns null if no segment holds a retained entry at {@code fromIndex}. */
  synchronized @Nullable ReadPlan planRead(
      int groupId, long fromIndex, long toIndex, int maxBytes) {
    Group group = groups.get(groupId);
    if (group == null
        || fromIndex <= group.log.base().index()
        || fromIndex > group.log.lastIndex()) {
      return null;
    }
    Map.Entry<Long, Segment> extent = group.extents.floorEntry(fromIndex);
    if (extent == null) {
      return null;
    }
    Long nextKey = group.extents.higherKey(fromIndex);
    long lastIndex = Math.min(toIndex, nextKey == null ? group.log.lastIndex() : nextKey - 1);
    EntryTable table = extent.getValue().equals(activeSegment) ? activeTables.get(groupId) : null;
    return new ReadPlan(
        extent.getValue(),
        lastIndex,
        table == null ? null : table.copyRange(fromIndex, lastIndex, maxBytes));
  }

  /** See {@link WriteAheadLog#findCompactionTargets}. */
  synchronized Map<Integer, Long> findCompactionTargets(long budgetBytes) {
    long remainingBytes = getSizeBytes();
    long firstKeptNumber = getFirstSegmentNumber();
    for (SealedSegment sealed : sealedSegments) {
      if (remainingBytes <= budgetBytes) {
        break;
      }
      remainingBytes -= sealed.sizeBytes();
      firstKeptNumber++;
    }
    return findTargets(firstKeptNumber);
  }

  /**
   * Returns the compaction targets that free the segments that were sealed before {@code
   * timeMillis}.
   */
  synchronized Map<Integer, Long> findTargetsSealedBefore(long timeMillis) {
    long count =
        sealedSegments.stream().takeWhile(sealed -> sealed.sealedAtMillis() < timeMillis).count();
    return count == 0 ? Map.of() : findTargets(getFirstSegmentNumber() + count);
  }

  private Map<Integer, Long> findTargets(long firstKeptNumber) {
    Map<Integer, Long> targets = new TreeMap<>();
    for (Map.Entry<Integer, Group> entry : groups.entrySet()) {
      long index = findLastIndexBefore(entry.getValue(), firstKeptNumber);
      if (index > entry.getValue().log.base().index()) {
        targets.put(entry.getKey(), index);
      }
    }
    return targets;
  }

  private static long findLastIndexBefore(Group group, long segmentNumber) {
    for (Map.Entry<Long, Segment> extent : group.extents.entrySet()) {
      if (extent.getValue().number() >= segmentNumber) {
        return Math.min(extent.getKey() - 1, group.log.lastIndex());
      }
    }
    return group.log.lastIndex();
  }

  /** Returns a copy. */
  synchronized Map<Integer, RecoveredLog> getLogs() {
    Map<Integer, RecoveredLog> logs = new HashMap<>();
    groups.forEach((groupId, group) -> logs.put(groupId, group.log));
    return logs;
  }

  /** Returns the tables in order of group. Only for the thread that changes the catalog. */
  synchronized Map<Integer, EntryTable> getActiveTables() {
    return activeTables;
  }

  /** Returns an upper bound for the size of the active segment's index. */
  synchronized long estimateIndexBytes() {
    return SegmentIndex.estimateBytes(groups.size(), activeEntryCount);
  }

  synchronized Segment getActiveSegment() {
    return activeSegment;
  }

  synchronized long getActiveBytes() {
    return activeBytes;
  }

  synchronized long getSizeBytes() {
    return sealedBytes + activeBytes;
  }

  /** Returns the number of the last durable batch. */
  long getSequence() {
    return sequence;
  }
}
