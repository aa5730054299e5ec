package io.batondb.core.control.port;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.message.RoleStoreContact;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable store of small versioned documents, shared by both clusters.
 *
 * <p>A path is relative, with segments separated by slashes. A document's version is 1 when it is
 * created and grows by 1 with each put; version 0 means that it does not exist. All methods are
 * called on the server's owner thread and never block. Each callback runs exactly once, on that
 * thread, within a bounded time, and never inside the call that registered it.
 */
public interface RoleStore {
  /**
   * Delivers the document at {@code path}, and every document below it, now and whenever one
   * changes, also across lost connections. Versions may be skipped or repeated, and may arrive
   * late. The servers' records and the history cannot be watched.
   */
  void watch(String path, Consumer<Document> listener);

  /**
   * Declares that a new connection need not read a watched document again, usually because the
   * delivered version is its last. A connection still delivers the changes that it observes.
   */
  default void markFinal(String path) {}

  /**
   * Reads a document. The result may be stale, but is never older than this server's last
   * transaction with a known outcome.
   *
   * @param onRead receives null if the store is unreachable
   */
  void read(String path, Consumer<@Nullable Document> onRead);

  /**
   * Applies all of {@code operations} or none. A transaction of only checks also goes through the
   * quorum.
   */
  void commit(List<Operation> operations, Consumer<Outcome> onOutcome);

  /**
   * Reads the wall clock of the store's leader, at some moment before the callback.
   *
   * @param onTimeMillis receives null if the store is unreachable
   */
  void readClock(Consumer<@Nullable Long> onTimeMillis);

  /** Returns whether the store is believed to be reachable. */
  boolean isConnected();

  /** Returns the members of the store's ensemble, or nothing if it is not replicated. */
  default List<RoleStoreContact> getMembers() {
    return List.of();
  }

  default List<ResourceUsage> listResourceUsage() {
    return List.of();
  }

  /** A version of a document. {@code data} is empty if {@code version} is 0. */
  record Document(String path, long version, byte[] data) {}

  /** One step of a transaction. */
  sealed interface Operation {}

  /** Requires that the document exists with {@code expectedVersion}. */
  record Check(String path, long expectedVersion) implements Operation {}

  /**
   * Replaces the document that has {@code expectedVersion}, or creates it if that is 0.
   *
   * @param content the record that {@code data} encodes. Unless it is null, the store keeps the
   *     fields of the replaced document that its type does not have.
   */
  record Put(String path, long expectedVersion, byte[] data, @Nullable Object content)
      implements Operation {
    public Put(String path, long expectedVersion, byte[] data) {
      this(path, expectedVersion, data, null);
    }
  }

  /** Deletes the document that has {@code expectedVersion}. Its path must not be used again. */
  record Delete(String path, long expectedVersion) implements Operation {}

  /** The result of a transaction. */
  enum Outcome {
    COMMITTED,
    /** A version differed, and nothing was applied. */
    CONFLICT,
    /** The store did not answer. The transaction may have been applied, or may still be. */
    UNKNOWN
  }
}
