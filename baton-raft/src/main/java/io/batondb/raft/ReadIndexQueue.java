package io.batondb.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The reads that wait for a confirmation of leadership. The reads of one flush form a batch, which
 * completes when a quorum has answered appends that were sent after the batch was formed. Callbacks
 * run only during a flush.
 */
final class ReadIndexQueue {
  static final int MAX_PENDING_READS = 1 << 18;

  private record Batch(long sequence, List<LongConsumer> callbacks) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private List<LongConsumer> newReads = new ArrayList<>();
  private List<LongConsumer> failedReads = new ArrayList<>();
  private int batchedReadCount;

  void addRead(LongConsumer callback) {
    if (batchedReadCount + newReads.size() < MAX_PENDING_READS) {
      newReads.add(callback);
    } else {
      failRead(callback);
    }
  }

  void failRead(LongConsumer callback) {
    failedReads.add(callback);
  }

  /** Fails every read, because leadership has ended. */
  void failAllReads() {
    batches.forEach(batch -> failedReads.addAll(batch.callbacks()));
    batches.clear();
    batchedReadCount = 0;
    failedReads.addAll(newReads);
    newReads.clear();
  }

  void startBatch(Leader leader) {
    if (!newReads.isEmpty()) {
      batches.add(new Batch(leader.startConfirmationRound(), newReads));
      batchedReadCount += newReads.size();
      newReads = new ArrayList<>();
    }
  }

  void completeConfirmedReads(Leader leader, long commitIndex) {
    if (batches.isEmpty()) {
      return;
    }
    long confirmedSequence = leader.getConfirmedSequence();
    while (!batches.isEmpty() && batches.element().sequence() <= confirmedSequence) {
      List<LongConsumer> callbacks = batches.remove().callbacks();
      batchedReadCount -= callbacks.size();
      for (LongConsumer callback : callbacks) {
        callback.accept(commitIndex);
      }
    }
  }

  void completeFailedReads() {
    if (!failedReads.isEmpty()) {
      List<LongConsumer> callbacks = failedReads;
      failedReads = new ArrayList<>();
      callbacks.forEach(callback -> callback.accept(RaftNode.NO_READ_INDEX));
    }
  }
}
