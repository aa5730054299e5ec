package io.batondb.protocol.message;

/** What a read may return. */
public enum Consistency {
  /** Every write acknowledged before the read began. Only the Active's leader answers. */
  STRONG,
  /** Whatever a caught-up replica of either cluster has applied. */
  STALE
}
