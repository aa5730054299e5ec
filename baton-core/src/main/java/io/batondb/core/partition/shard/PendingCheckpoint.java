package io.batondb.core.partition.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The states of one checkpoint, encoded over several tasks. A state has a cursor for each recent
 * client, so encoding all of them in one task can block the owner thread beyond the election
 * timeout. See {@code journal/scale.md}.
 *
 * <p>A checkpointed state may be older than the checkpointed rows, because the log is replayed from
 * it. It must not be older than a drop of its keyspaces, which becomes durable with the same
 * checkpoint.
 */
final class PendingCheckpoint {
  private final Map<Source, Encoding> encodings = new HashMap<>();

  /** A replica. */
  interface Source {
    /**
     * Adds the state to {@code states} if it has changed, and returns what to run once
     * checkpointed.
     */
    Runnable prepareCheckpoint(Map<Integer, byte[]> states);

    /** Returns how many keyspaces it has dropped so far. */
    long getDropCount();
  }

  private record Encoding(Map<Integer, byte[]> states, Runnable onCheckpointed, long dropCount) {}

  /**
   * Encodes further states of {@code sources}, and stops after the one that reaches {@code
   * maxBytes}.
   *
   * @return whether every source has been encoded
   */
  boolean encodeStates(List<? extends Source> sources, long maxBytes) {
    long byteCount = 0;
    for (Source source : sources) {
      if (!encodings.containsKey(source)) {
        if (byteCount >= maxBytes) {
          return false;
        }
        Encoding encoding = encodeState(source);
        encodings.put(source, encoding);
        byteCount += encoding.states().values().stream().mapToLong(state -> state.length).sum();
      }
    }
    return true;
  }

  /**
   * Adds the states of {@code sources} to {@code states}, which the caller must pass to the row
   * store in the same task.
   *
   * @return what to run once they are durable
   */
  List<Runnable> collectStates(List<? extends Source> sources, Map<Integer, byte[]> states) {
    var callbacks = new ArrayList<Runnable>();
    for (Source source : sources) {
      Encoding encoding = encodings.get(source);
      if (encoding == null || encoding.dropCount() != source.getDropCount()) {
        encoding = encodeState(source);
      }
      states.putAll(encoding.states());
      callbacks.add(encoding.onCheckpointed());
    }
    return callbacks;
  }

  private static Encoding encodeState(Source source) {
    var states = new TreeMap<Integer, byte[]>();
    return new Encoding(states, source.prepareCheckpoint(states), source.getDropCount());
  }
}
