package io.batondb.raft;

import java.util.List;
import java.util.function.Consumer;

/**
 * The durable logs of all Raft groups of one server.
 *
 * <p>All methods are called on the server's owner thread and never block. Callbacks run on that
 * thread, never inside the call that registered them. An I/O failure ends the process, so there is
 * no failure callback.
 */
public interface LogStore {
  /** Returns the log of {@code groupId} as it was at start-up. */
  RecoveredLog getRecoveredLog(int groupId);

  /**
   * Writes {@code write} and runs {@code onDurable} once it and every earlier write, of any group,
   * has been synced. A crash preserves a prefix of the sequence of writes.
   */
  void write(LogWrite write, Runnable onDurable);

  /**
   * Reads consecutive entries from {@code fromIndex} up to at most {@code toIndex}, inclusive. The
   * result stops after the entry at which the payloads reach {@code maxBytes}. The caller asks only
   * for durable entries.
   *
   * @param onRead receives at least one entry, or none if {@code fromIndex} has since been
   *     discarded or an entry is damaged
   */
  void read(
      int groupId, long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> onRead);

  /** Returns the payload bytes that were passed to {@link #write} and are not durable yet. */
  long getPendingBytes();
}
