package io.batondb.core.message;

/**
 * The best evidence that an agreed time has ever had, from the weakest to the strongest. It stays
 * with the time while that runs on the monotonic clock, and when another server adopts it.
 */
public enum TimeQuality {
  /** The server has no agreed time. */
  NONE,
  /** No two witnesses agreed, so this is the most plausible of their times. */
  PROVISIONAL,
  /** The majority of one cluster had this time, but no second site has confirmed it. */
  ONE_SITE,
  /** Two sites agreed, or the only site agreed with the role store, or the operator accepted it. */
  CONFIRMED
}
