package io.batondb.core.partition;

import io.batondb.protocol.cluster.InboundLinks;
import java.util.function.Consumer;

/** The only role store transactions that a shard can ask for. */
public interface DocumentRequests {
  /** Returns whether the role store is believed to be reachable. */
  boolean isConnected();

  /** Reports true if the role record had {@code version} at some moment after this call. */
  void confirmRoleVersion(long version, Consumer<Boolean> onResult);

  /**
   * Stores {@code links} if the stored document has {@code expectedVersion}. A later view shows the
   * result.
   */
  void replaceLinks(long expectedVersion, InboundLinks links, Runnable onFinished);
}
