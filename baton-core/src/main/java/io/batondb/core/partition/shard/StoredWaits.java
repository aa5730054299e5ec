package io.batondb.core.partition.shard;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.port.ServerLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The state of {@link ServerLog#UNCONFIRMED_STREAMS_GROUP_ID}. It is empty if no partition waits.
 * Otherwise it has one byte and the partitions' waits. A partition without an entry waits too, from
 * the epoch of the entry of {@link #ANY_PARTITION}, or else from that of the restart.
 */
final class StoredWaits {
  private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final byte WAITING_FLAG = 1;
  private static final int ANY_PARTITION = -1;

  private final ServerLog log;
  private final byte[] recovered;
  private byte[] stored;

  StoredWaits(ServerLog log) {
    this.log = log;
    recovered =
        Objects.requireNonNullElse(
            log.getRecoveredLog(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID).state(), new byte[0]);
    stored = recovered;
  }

  /** Returns the wait that the previous run has left for {@code partition}. */
  StandbyWait getRecoveredWait(int partition, long currentEpoch) {
    if (recovered.length == 0) {
      return StandbyWait.NONE;
    }
    ByteBuffer state = ByteBuffer.wrap(recovered).position(1);
    while (state.remaining() >= ENTRY_BYTES) {
      int entryPartition = state.getInt();
      var wait = new StandbyWait(state.getLong(), state.getLong());
      if (entryPartition == partition || entryPartition == ANY_PARTITION) {
        return wait;
      }
    }
    return StandbyWait.forEpoch(currentEpoch);
  }

  /** Covers any number of new waits with one small write, until the next {@link #storeWaits}. */
  void storeWaitForAllPartitions(long epoch) {
    storeState(
        ByteBuffer.allocate(1 + ENTRY_BYTES)
            .put(WAITING_FLAG)
            .putInt(ANY_PARTITION)
            .putLong(epoch)
            .putLong(Long.MAX_VALUE)
            .array());
  }

  void storeWaits(List<Replica> replicas) {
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
