package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.RestartEvidence.LogCondition;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link ServerRecord}s of a starting server's cluster. */
final class ClusterRecords {
  private final Map<Integer, ServerRecord> recordsByServerId = new HashMap<>();
  private final Set<Integer> serverIds = new HashSet<>();

  /** Passes null to {@code onRead} if the store is unreachable. {@code servers} is not empty. */
  static void readRecords(
      RoleStore store, List<ServerInfo> servers, Consumer<@Nullable ClusterRecords> onRead) {
    var records = new ClusterRecords();
    ServerRecord.readDocuments(
        store,
        servers,
        records::addDocument,
        () -> onRead.accept(records.serverIds.size() == servers.size() ? records : null));
  }

  private void addDocument(ServerInfo server, RoleStore.@Nullable Document document) {
    if (document != null) {
      serverIds.add(server.id());
      if (document.version() > 0) {
        recordsByServerId.put(server.id(), Json.decode(document.data(), ServerRecord.class));
      }
    }
  }

  /**
   * @param observations include the last run that has registered on {@code disk}
   * @param hasFinalStop false if a run that nobody has stored may have followed the log's marker
   */
  RestartEvidence createEvidence(
      DiskIdentity disk,
      List<DiskObservation> observations,
      List<VoterExclusion> ownExclusions,
      ServerLog log,
      long recoveredSequence,
      boolean hadStandby,
      boolean hasFinalStop,
      WitnessQuery witnesses) {
    DiskObservation lastRun =
        observations.stream()
            .filter(observation -> observation.diskId() == disk.diskId())
            .max(
                Comparator.comparingLong(DiskObservation::startCount)
                    .thenComparingLong(DiskObservation::durableSequence))
            .orElse(null);
    // A restored role store has forgotten any run after that of an old copy.
    ServerRecord ownRecord = recordsByServerId.get(disk.serverId());
    boolean knowsLastRun = ownRecord == null || !ownRecord.isRestored();
    LogCondition condition;
    if (log.hasDamagedBatch()
        || (lastRun != null && lastRun.durableSequence() > recoveredSequence)) {
      condition = LogCondition.DAMAGED;
    } else if (knowsLastRun
        && (lastRun == null || (hasFinalStop && StopMarker.isWrittenSince(log, disk, lastRun)))) {
      condition = LogCondition.COMPLETE;
    } else if (!knowsLastRun
        || log.hasRecoveredState(ServerLog.SUSPECTED_COPY_GROUP_ID)
        // Only the grantors have seen how far a run has come after its last record.
        || (log.hasRecoveredState(ServerLog.STALE_RECORD_GROUP_ID)
            && !witnesses.hasRemoteWitness())) {
      condition = LogCondition.SUSPECT;
    } else {
      condition = LogCondition.INTACT;
    }
    boolean unwitnessed =
        !witnesses.hasLocalWitness() && hasStarted(disk.serverId(), disk.generation());
    return new RestartEvidence(
        condition,
        hadStandby,
        unwitnessed,
        collectKeys(ownExclusions.stream()),
        collectKeys(
            recordsByServerId.values().stream()
                .flatMap(record -> record.exclusions().stream())
                .filter(exclusion ->
                    lastRun != null
                        && exclusion.startCount() > 0
                        && exclusion.startCount() == lastRun.startCount()
                        && exclusion.durableSequence() <= recoveredSequence)),
        serverIds.stream()
            .filter(serverId -> !hasStarted(serverId, disk.generation()))
            .collect(Collectors.toSet()));
  }

  private boolean hasStarted(int serverId, long generation) {
    ServerRecord record = recordsByServerId.get(serverId);
    return record != null && record.generation() >= generation;
  }

  private static Set<VoterExclusion.Key> collectKeys(Stream<VoterExclusion> exclusions) {
    return exclusions.map(VoterExclusion::toKey).collect(Collectors.toSet());
  }
}
