package io.batondb.protocol.runtime;

/**
 * The kind of traffic on a connection. Each kind has its own socket, so control never queues behind
 * data.
 */
public enum Lane {
  /** Requests of clients, loaders and inbound links, and their responses. */
  CLIENT,
  /** Small messages between servers: role records, reports and stream progress. */
  CONTROL,
  /** Raft messages inside one cluster. */
  RAFT,
  /** Stream records between the clusters. Compressed. */
  STREAM,
  /** Like {@link #CLIENT}, to the server's gateway instead of its replicas. */
  GATEWAY,
  /**
   * The pages of snapshots, whose rows are compressed already. The receiver limits their number.
   */
  COPY;

  /** Returns whether the side that dials is a client, with a client's limits and permissions. */
  public boolean isClient() {
    return this == CLIENT || this == GATEWAY;
  }
}
