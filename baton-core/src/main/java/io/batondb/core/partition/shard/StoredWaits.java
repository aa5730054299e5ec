package io.batondb.core.partition.shard;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.port.ServerLog;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link ServerLog#UNCONFIRMED_STREAMS_GROUP_ID}: one byte, and optionally the
 * partitions' waits.
 */
final class StoredWaits {
  private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private StoredWaits() {}

  static byte[] encodeWaits(Map<Integer, StandbyWait> waitsByPartition) {
    ByteBuffer state = ByteBuffer.allocate(1 + waitsByPartition.size() * ENTRY_BYTES).put((byte) 1);
    waitsByPartition.forEach((partition, wait) ->
        state.putInt(partition).putLong(wait.epoch()).putLong(wait.position()));
    return state.array();
  }

  /** Returns the wait of {@code partition} in the recovered state, or null if it has no entry. */
  static @Nullable StandbyWait findWait(ServerLog log, int partition) {
    byte[] bytes = log.getRecoveredLog(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID).state();
    if (bytes == null || bytes.length == 0) {
      return null;
    }
    ByteBuffer state = ByteBuffer.wrap(bytes).position(1);
    while (state.remaining() >= ENTRY_BYTES) {
      int entryPartition = state.getInt();
      var wait = new StandbyWait(state.getLong(), state.getLong());
      if (entryPartition == partition) {
        return wait;
      }
    }
    return null;
  }
}
