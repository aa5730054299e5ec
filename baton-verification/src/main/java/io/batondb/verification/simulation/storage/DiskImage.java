package io.batondb.verification.simulation.storage;

import java.util.Map;
import java.util.TreeMap;

/** Everything that one server has made durable. A new image is an empty disk. */
public final class DiskImage {
  private final Map<Integer, GroupLog> logs = new TreeMap<>();
  private final Map<Integer, PartitionRows> rows = new TreeMap<>();
  private final Map<Integer, byte[]> states = new TreeMap<>();

  private long logSequence;

  public DiskImage copy() {
    var copy = new DiskImage();
    copy.logSequence = logSequence;
    logs.forEach((groupId, log) -> copy.logs.put(groupId, log.copy()));
    rows.forEach((partition, partitionRows) -> copy.rows.put(partition, partitionRows.copy()));
    copy.states.putAll(states);
    return copy;
  }

  public GroupLog getLog(int groupId) {
    return logs.computeIfAbsent(groupId, _ -> new GroupLog());
  }

  PartitionRows getRows(int partition) {
    return rows.computeIfAbsent(partition, _ -> new PartitionRows());
  }

  Map<Integer, byte[]> getStates() {
    return states;
  }

  long getLogSequence() {
    return logSequence;
  }

  void advanceLogSequence() {
    logSequence++;
  }

  Map<Integer, GroupLog> getLogs() {
    return logs;
  }
}
