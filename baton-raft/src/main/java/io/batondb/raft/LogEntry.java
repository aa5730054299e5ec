package io.batondb.raft;

/**
 * One entry of a Raft log. Indexes start at 1.
 *
 * @param payload never modified after construction
 */
public record LogEntry(long index, long term, Type type, byte[] payload) {
  /** The ordinal is stored on disk and sent on the wire, so constants are only ever appended. */
  public enum Type {
    /** A command for the state machine. */
    COMMAND,
    /** The first entry of a leader's term. */
    NO_OP,
    /** A change of the group's members. */
    MEMBERSHIP
  }
}
