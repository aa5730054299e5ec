package io.batondb.raft;

/** The index and term that identify a log entry. */
public record LogPoint(long index, long term) {
  /** The base of a log that has never been truncated. */
  public static final LogPoint ORIGIN = new LogPoint(0, 0);
}
