package io.batondb.core.control.disk;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.DiskObservation;
import io.batondb.raft.LogStore;
import io.batondb.raft.LogWrite;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The id of the last run that has stopped cleanly, in the write-ahead log. A log with the marker
 * has every entry and vote that the run has acknowledged to a peer.
 */
public final class StopMarker {
  private static final int GROUP_ID = Integer.MAX_VALUE - 2;

  private StopMarker() {}

  /** Returns whether the marker is that of {@code lastRun}, or of a later run on {@code disk}. */
  static boolean isWrittenSince(LogStore store, DiskIdentity disk, DiskObservation lastRun) {
    return disk.runs().stream()
        .filter(run -> run.id() == lastRun.runId() || run.startCount() > lastRun.startCount())
        .anyMatch(
            run -> Arrays.equals(store.getRecoveredLog(GROUP_ID).state(), encodeRunId(run.id())));
  }

  static void writeMarker(LogStore store, long runId, Runnable onDurable) {
    store.write(createWrite(runId), onDurable);
  }

  public static LogWrite createWrite(long runId) {
    return new LogWrite(GROUP_ID, null, List.of(), encodeRunId(runId));
  }

  static void clearMarker(LogStore store, Runnable onDurable) {
    store.write(new LogWrite(GROUP_ID, null, List.of(), new byte[0]), onDurable);
  }

  private static byte[] encodeRunId(long runId) {
    return ByteBuffer.allocate(Long.BYTES).putLong(runId).array();
  }
}
