package io.batondb.verification.history;

import org.jspecify.annotations.Nullable;

/**
 * A write and the strong reads that returned its value. Effect A must rank below effect B if {@code
 * A.visibleAt < B.latestAt}.
 */
final class Effect {
  final Write write;

  /** Whether a receipt or a load's version gives the write's rank. */
  final boolean ranked;

  /** The write's rank if {@link #ranked}, else a lower bound of it. */
  Rank rank;

  /** From this time on, every strong read must return this write or a higher one. */
  long visibleAt;

  /** The write ranks above everything else that was visible before this time. */
  long latestAt;

  /** The read that began last, or null if none returned the value. */
  @Nullable Read lastRead;

  Effect(Write write) {
    this.write = write;
    ranked = write.getVersion() != 0;
    rank = ranked ? Rank.forWrite(write) : Rank.INITIAL.getSuccessor();
    WritePath path = write.getWriter().getPath();
    boolean acknowledged = write.getOutcome() == Write.Outcome.ACKNOWLEDGED;
    visibleAt =
        acknowledged && path == WritePath.INBOUND ? Read.QUIESCENCE_TIME : write.getReturnedAt();
    latestAt =
        switch (path) {
          case CLIENT, HTTP -> write.getInvokedAt();
          case LOAD -> write.getWriter().getCreatedAt();
          case BACKDATED_LOAD, INBOUND -> Long.MIN_VALUE;
        };
  }

  void addRead(Read read) {
    visibleAt = Math.min(visibleAt, read.returnedAt());
    if (read.invokedAt() > latestAt) {
      latestAt = read.invokedAt();
      lastRead = read;
    }
  }

  @Override
  public String toString() {
    return lastRead == null ? write.toString() : lastRead + " of " + write;
  }
}
