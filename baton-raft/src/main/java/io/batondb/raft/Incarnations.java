package io.batondb.raft;

/**
 * The ranges of terms of successive groups that continue one log. A node ignores the messages of
 * every incarnation but that of its own term, so the members of a replaced group can neither vote
 * in its successor nor enter its terms.
 */
public final class Incarnations {
  private static final long TERMS_PER_INCARNATION = 1_000_000_000_000L;

  private Incarnations() {}

  /** Returns 0 for the terms of a group that has never been replaced. */
  public static long getIncarnation(long term) {
    return term / TERMS_PER_INCARNATION;
  }

  static long getFirstTerm(long incarnation) {
    return Math.multiplyExact(incarnation, TERMS_PER_INCARNATION);
  }
}
