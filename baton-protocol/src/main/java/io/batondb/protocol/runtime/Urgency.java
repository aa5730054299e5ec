package io.batondb.protocol.runtime;

/** How far a busy {@link Scheduler} may delay messages to form batches. */
public enum Urgency {
  /** No client waits for a commit, as on the Standby. */
  BACKGROUND,

  /** Each write waits for its own commit. */
  NORMAL,

  /**
   * All writes wait for the commits of a role change, and new requests are the least urgent work.
   */
  CRITICAL
}
