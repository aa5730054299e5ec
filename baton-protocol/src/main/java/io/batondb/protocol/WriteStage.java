package io.batondb.protocol;

import java.util.Locale;

/** What a write waits for. At each moment it is in exactly one stage. */
public enum WriteStage {
  /** The client's event loop, which is busy or paused. */
  CLIENT_BUSY,
  /** The client's earlier writes to the partition, or the table's definition. */
  CLIENT_QUEUE,
  /** A connection that is down, or that closed before the response. */
  CONNECTION,
  /** An attempt that had no response when the client sent another one, or gave up. */
  NO_RESPONSE,
  /** A retry, because the server did not lead the partition. */
  NO_LEADER,
  /** A switchover or a failover. */
  ROLE_CHANGE,
  /** A retry after {@link ErrorCode#OVERLOADED}. */
  OVERLOAD,
  /** A retry after any other refusal, for example by a server without a lease. */
  REFUSED,
  /** The last round trip, without the stages that the server has reported. */
  NETWORK,
  /** The server's owner thread, which is busy or paused. */
  SERVER_BUSY,
  /** A leader that holds the write until it has its lease, its catalog or its first commit. */
  HELD,
  /** The compression of the write's record. */
  ENCODE,
  /** A commit, while the leader's own log is not synced. */
  FSYNC,
  /** A commit, for which only followers are missing. */
  QUORUM,
  /** The decoding of committed records, and the row store. */
  APPLY;

  /** Returns the name in metrics and in text. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
