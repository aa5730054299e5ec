package io.batondb.core.partition.shard;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.port.ServerLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The state of {@link ServerLog#UNCONFIRMED_STREAMS_GROUP_ID}. It is empty if no partition waits.
 * Otherwise it has one byte and the partitions' waits. The first entry of a partition or of {@link
 * #ANY_PARTITION} counts. A partition without one waits too, from the epoch of the restart.
 */
final class StoredWaits {
  private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final byte WAITING_FLAG = 1;
  private static final int ANY_PARTITION = -1;

  /** Each added wait rewrites the whole state, so beyond this count one entry covers all. */
  private static final int MAX_ADDED_COUNT = 128;

  private final ServerLog log;
  private final byte[] recovered;
  private byte[] stored;
  private int addedCount;

  StoredWaits(ServerLog log) {
    this.log = log;
    recovered =
        Objects.requireNonNullElse(
            log.getRecoveredLog(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID).state(), new byte[0]);
    stored = recovered;
  }

  /** Returns the wait that the previous run has left for {@code partition}. */
  StandbyWait getRecoveredWait(int partition, long currentEpoch) {
    return decodeWait(recovered, partition, currentEpoch);
  }

  private static StandbyWait decodeWait(byte[] data, int partition, long currentEpoch) {
    if (data.length == 0) {
      return StandbyWait.NONE;
    }
    ByteBuffer state = ByteBuffer.wrap(data).position(1);
    while (state.remaining() >= ENTRY_BYTES) {
      int entryPartition = state.getInt();
      var wait = new StandbyWait(state.getLong(), state.getLong());
      if (entryPartition == partition || entryPartition == ANY_PARTITION) {
        return wait;
      }
    }
    return StandbyWait.forEpoch(currentEpoch);
  }

  /** Adds a new wait to the stored ones, until the next {@link #storeWaits}. */
  void storeWait(int partition, StandbyWait wait, long currentEpoch) {
    if (decodeWait(stored, partition, currentEpoch).equals(wait)) {
      return;
    }
    if (++addedCount > MAX_ADDED_COUNT) {
      storeState(
          encodeState(
              ANY_PARTITION, StandbyWait.forEpoch(currentEpoch), new byte[] {WAITING_FLAG}));
      return;
    }
    byte[] others =
        stored.length > 0
            ? stored
            : encodeState(ANY_PARTITION, StandbyWait.NONE, new byte[] {WAITING_FLAG});
    storeState(encodeState(partition, wait, others));
  }

  /** Returns {@code state} with a new first entry, which overrides the later ones. */
  private static byte[] encodeState(int partition, StandbyWait wait, byte[] state) {
    return ByteBuffer.allocate(state.length + ENTRY_BYTES)
        .put(WAITING_FLAG)
        .putInt(partition)
        .putLong(wait.epoch())
        .putLong(wait.position())
        .put(state, 1, state.length - 1)
        .array();
  }

  void storeWaits(List<Replica> replicas) {
    addedCount = 0;
    if (replicas.stream()
        .allMatch(replica -> replica.getRestartCheck().getState().getWait().epoch() == 0)) {
      storeState(new byte[0]);
      return;
    }
    ByteBuffer state = ByteBuffer.allocate(1 + replicas.size() * ENTRY_BYTES).put(WAITING_FLAG);
    for (Replica replica : replicas) {
      StandbyWait wait = replica.getRestartCheck().getState().getWait();
      state.putInt(replica.getPartition()).putLong(wait.epoch()).putLong(wait.position());
    }
    storeState(state.array());
  }

  private void storeState(byte[] state) {
    if (!Arrays.equals(state, stored)) {
      stored = state;
      log.writeState(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID, state);
    }
  }
}
