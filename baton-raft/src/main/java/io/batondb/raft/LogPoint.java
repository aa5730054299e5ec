package io.batondb.raft;

/** The index and term that identify a log entry. */
public record LogPoint(long index, long term) {
  /** The base of a log that has never been truncated. */
  public static final LogPoint ORIGIN = new LogPoint(0, 0);

  /** Returns whether a log that ends here is as up to date as one that ends at {@code other}. */
  public boolean isAtLeast(LogPoint other) {
    return term > other.term || (term == other.term && index >= other.index);
  }
}
