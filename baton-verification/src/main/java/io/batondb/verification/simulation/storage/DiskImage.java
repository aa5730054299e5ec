package io.batondb.verification.simulation.storage;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.control.disk.StopMarker;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything that one server has made durable. A new image is an empty disk. */
public final class DiskImage {
  private final Map<Integer, GroupLog> logs = new TreeMap<>();
  private final Map<Integer, PartitionRows> rows = new TreeMap<>();
  private final Map<Integer, byte[]> states = new TreeMap<>();
  private final Map<Integer, ImportedRuns> importsByPartition = new TreeMap<>();
  private final Set<Integer> damageMarkers = new TreeSet<>();

  private long logSequence;
  private @Nullable DiskIdentity identity;

  /** Returns a copy of the files, which the production log recognizes by their inodes. */
  public DiskImage copy() {
    DiskImage copy = createBlockImage();
    if (identity != null) {
      copy.setRecoveredState(ServerLog.SUSPECTED_COPY_GROUP_ID, (byte) 1);
    }
    return copy;
  }

  /** Returns a copy of the block device, which nothing on it tells from the original. */
  public DiskImage createBlockImage() {
    var copy = new DiskImage();
    copy.logSequence = logSequence;
    copy.identity = identity;
    logs.forEach((groupId, log) -> copy.logs.put(groupId, log.copy()));
    rows.forEach((partition, partitionRows) -> copy.rows.put(partition, partitionRows.copy()));
    copy.states.putAll(states);
    copy.damageMarkers.addAll(damageMarkers);
    return copy;
  }

  public boolean hasResumeState() {
    return getState(ServerLog.RESUME_STATE_GROUP_ID).length > 0;
  }

  public boolean hasStaleRecordMark() {
    return getState(ServerLog.STALE_RECORD_GROUP_ID).length > 0;
  }

  public GroupLog getLog(int groupId) {
    return logs.computeIfAbsent(groupId, _ -> new GroupLog());
  }

  PartitionRows getRows(int partition) {
    return rows.computeIfAbsent(partition, _ -> new PartitionRows());
  }

  /** Returns the keyspaces in which damage has been detected. A marker outlasts a restart. */
  Set<Integer> getDamageMarkers() {
    return damageMarkers;
  }

  Map<Integer, byte[]> getStates() {
    return states;
  }

  public @Nullable DiskIdentity findIdentity() {
    return identity;
  }

  public long getLogSequence() {
    return logSequence;
  }

  void applyWrite(LogWrite write) {
    logSequence++;
    byte[] state = write.state();
    if (state != null && state.length == 0) {
      // The checks keep the log of a deleted replica.
      logs.remove(write.groupId());
    } else if (state != null && write.groupId() == DiskIdentity.GROUP_ID) {
      identity = Json.decode(state, DiskIdentity.class);
    }
    getLog(write.groupId()).applyWrite(write);
  }

  /** Appends entries in the last term to the log of {@code partition}, as its leader would have. */
  public void appendCommands(int partition, List<byte[]> payloads) {
    int groupId =
        Objects.requireNonNull(Objects.requireNonNull(identity).members().get(partition)).groupId();
    GroupLog log = getLog(groupId);
    for (byte[] payload : payloads) {
      LogPoint last = log.getLastPoint();
      var entry = new LogEntry(last.index() + 1, last.term(), LogEntry.Type.COMMAND, payload);
      log.applyWrite(new LogWrite(groupId, null, List.of(entry), null));
    }
  }

  Map<Integer, GroupLog> getLogs() {
    return logs;
  }

  public long getLogSizeBytes() {
    return logs.values().stream().mapToLong(GroupLog::getSizeBytes).sum();
  }

  public long getStateSizeBytes() {
    return states.values().stream().mapToLong(state -> state.length).sum();
  }

  /** Returns the received runs that belong to no keyspace, by partition. A copy has none. */
  Map<Integer, ImportedRuns> getImports() {
    return importsByPartition;
  }

  /** Returns the number of rows and tombstones in all keyspaces and imports. */
  public long countRows() {
    return importsByPartition.values().stream().mapToLong(ImportedRuns::countRows).sum()
        + rows.values().stream().mapToLong(keyspace -> keyspace.getRows().size()).sum();
  }

  List<Integer> listKeyspaces() {
    return List.copyOf(rows.keySet());
  }

  List<Integer> listDamagedKeyspaces() {
    return rows.entrySet().stream()
        .filter(entry -> entry.getValue().isDamaged())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether the rows or the log of {@code partition} are damaged, missing or uncertain. */
  public boolean hasDamage(int partition) {
    return hasTornBatch()
        || listDamagedKeyspaces().stream()
            .anyMatch(keyspace -> keyspace % Limits.MAX_PARTITION_COUNT == partition)
        || logs.entrySet().stream()
            .anyMatch(log ->
                DiskIdentity.getPartition(log.getKey()) == partition
                    && (log.getValue().findDamagedIndex() > 0
                        || log.getValue().isUncertain()
                        || (log.getValue().getBaseIndex() > 0
                            && !states.containsKey(log.getKey()))));
  }

  /** Returns whether a start after a crash has a reason to doubt the log of {@code partition}. */
  public boolean isSuspect(int partition) {
    return identity == null
        || hasDamage(partition)
        || IntStream.of(
                ServerLog.SUSPECTED_COPY_GROUP_ID,
                ServerLog.STALE_RECORD_GROUP_ID,
                ServerLog.UNCONFIRMED_STREAMS_GROUP_ID)
            .anyMatch(groupId -> getState(groupId).length > 0);
  }

  /**
   * Removes all rows and checkpointed states, as the server does if the row store's metadata is
   * damaged.
   */
  public void removeRows() {
    rows.clear();
    states.clear();
  }

  private boolean hasTornBatch() {
    return getState(ServerLog.DROPPED_BATCH_GROUP_ID).length > 0;
  }

  public byte[] getState(int groupId) {
    GroupLog log = logs.get(groupId);
    return Objects.requireNonNullElse(log == null ? null : log.recover().state(), new byte[0]);
  }

  /** Sets a state as the recovery of the production log does, without a new batch. */
  private void setRecoveredState(int groupId, byte state) {
    getLog(groupId).applyWrite(new LogWrite(groupId, null, List.of(), new byte[] {state}));
  }

  /** Returns the highest sequence that a witness may have seen without proving this image old. */
  public long getSequenceWithTornBatch() {
    return logSequence + (hasTornBatch() ? 1 : 0);
  }

  /** Makes the last run look as if it had stopped cleanly. */
  public void addStopMarker() {
    applyWrite(StopMarker.createWrite(Objects.requireNonNull(identity).runs().getLast().id()));
  }

  /** Leaves the remains of an unsynced batch at the end of the log. */
  public void tearBatch() {
    if (!hasTornBatch()) {
      setRecoveredState(ServerLog.DROPPED_BATCH_GROUP_ID, ServerLog.BATCH_TORN);
    }
  }

  /** Like {@link #tearBatch}, but recovery cannot tell the remains from a damaged batch. */
  public void tearBatchAmbiguously() {
    setRecoveredState(ServerLog.DROPPED_BATCH_GROUP_ID, ServerLog.BATCH_DAMAGED);
  }

  /** Makes the log end like that of {@code earlier}, followed by a batch that is damaged. */
  void damageLogAfter(DiskImage earlier) {
    logs.clear();
    logs.putAll(earlier.logs);
    // The sequence counts writes here, but batches in the production log, where it loses only one.
    logSequence = Math.max(earlier.logSequence, logSequence - 1);
    identity = earlier.identity;
    tearBatchAmbiguously();
  }
}
