package io.batondb.core.control.disk;

import io.batondb.core.common.VoterExclusion;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Json;
import io.batondb.protocol.Release;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a run that stops during an outage of the role store knows from that store. With it, the next
 * run continues as if the server had been paused. See journal/restart-without-role-store.md.
 *
 * @param recordVersion the last known version of the server's {@link ServerRecord}
 * @param usableRoleVersion the version of the role record whose grantors count for the server
 * @param exclusions those that the record may have
 * @param documents every document that the run has had, at its last version
 */
record ResumeState(
    long runId,
    Release release,
    long recordVersion,
    long usableRoleVersion,
    List<DiskObservation> earlierDisks,
    List<VoterExclusion> exclusions,
    List<RoleStore.Document> documents) {
  private static final int GROUP_ID = ServerLog.RESUME_STATE_GROUP_ID;

  /** The state is copied into the checkpoint of the next start's segment. */
  private static final int MAX_BYTES = 32 << 20;

  static boolean isStored(ServerLog log) {
    return log.hasRecoveredState(GROUP_ID);
  }

  static @Nullable ResumeState read(ServerLog log) {
    return isStored(log)
        ? Json.decode(
            Objects.requireNonNull(log.getRecoveredLog(GROUP_ID).state()), ResumeState.class)
        : null;
  }

  /** The record may still name the stopped run, whose marker alone would make the log complete. */
  static void clear(ServerLog log, boolean keepsMarker) {
    if (isStored(log)) {
      if (!keepsMarker) {
        StopMarker.clearMarker(log, () -> {});
      }
      log.writeState(GROUP_ID);
    }
  }

  /** Stores nothing if this state is too large. The next run then waits for the role store. */
  void write(ServerLog log, Runnable onFinished) {
    byte[] encoded = Json.encode(this);
    if (encoded.length > MAX_BYTES) {
      onFinished.run();
    } else {
      log.write(new LogWrite(GROUP_ID, null, List.of(), encoded), onFinished);
    }
  }

  <T> T decodeDocument(String path, Class<T> type) {
    return documents.stream()
        .filter(document -> document.path().equals(path))
        .map(document -> Json.decode(document.data(), type))
        .findAny()
        .orElseThrow();
  }
}
