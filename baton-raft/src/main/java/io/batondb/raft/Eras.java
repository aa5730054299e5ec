package io.batondb.raft;

/**
 * Ranges of terms. A group starts a new era when it continues although committed entries may be
 * lost. The gap puts its terms above every term that a forgotten vote may have been cast in.
 */
final class Eras {
  private static final long TERMS_PER_ERA = 1_000_000_000;

  private Eras() {}

  static boolean isInLaterEra(long term, long earlierTerm) {
    return term / TERMS_PER_ERA > earlierTerm / TERMS_PER_ERA;
  }

  static long getNextEraStart(long term) {
    return (term / TERMS_PER_ERA + 1) * TERMS_PER_ERA;
  }
}
