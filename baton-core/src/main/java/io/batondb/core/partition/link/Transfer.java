package io.batondb.core.partition.link;

/** One attempt to bring the target's cursors forward. It owns a {@link RowSender}. */
sealed interface Transfer permits LogTransfer, Backfill {
  /** Does the work that is due. It runs on every tick. */
  void tick();

  /** Continues after the target has confirmed a batch. */
  void onConfirmed();

  /** Returns whether the cursors must be read again, for the next transfer. */
  boolean isFinished();

  RowSender getSender();

  /** Forgets everything in flight. */
  void close();
}
