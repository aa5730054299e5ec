package io.batondb.core.control.disk;

import io.batondb.core.message.DiskObservation;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.Topology;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The last run that each other server of the cluster has started without the role store. No record
 * may ever name such a run, so only this copy in the log shows, after a restart of all servers,
 * that an image from the stop before it is old.
 */
public final class ResumedRuns {
  private static final int GROUP_ID = ServerLog.RESUMED_RUNS_GROUP_ID;

  private record State(SortedMap<Integer, DiskObservation> runsByServerId) {}

  private final ServerLog log;
  private final State state;

  ResumedRuns(ServerLog log) {
    this.log = log;
    state =
        log.hasRecoveredState(GROUP_ID)
            ? Json.decode(
                Objects.requireNonNull(log.getRecoveredLog(GROUP_ID).state()), State.class)
            : new State(new TreeMap<>());
  }

  /** Returns the stored run of {@code serverId}, or an empty list. */
  public List<DiskObservation> getObservations(int serverId) {
    DiskObservation run = state.runsByServerId().get(serverId);
    return run == null ? List.of() : List.of(run);
  }

  /**
   * Replaces the run of {@code serverId}, and removes those of servers outside {@code topology}.
   */
  public void storeRun(int serverId, DiskObservation run, Topology topology, Runnable onDurable) {
    state.runsByServerId().put(serverId, run);
    state.runsByServerId().keySet().removeIf(id -> topology.findServer(id) == null);
    log.write(new LogWrite(GROUP_ID, null, List.of(), Json.encode(state)), onDurable);
  }
}
