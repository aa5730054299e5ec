package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * Tells another server, on the lane GATEWAY, whether CQL drivers should use the sender. The
 * receiver sends it back.
 */
public record CqlNotice(String pairId, int serverId, State state) implements Message {
  /** The state of a server's CQL port. */
  public enum State {
    RUNNING,
    /** It serves its open connections for a few seconds more. */
    STOPPING,
    STOPPED
  }
}
