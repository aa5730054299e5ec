package io.batondb.raft;

import java.util.ArrayDeque;
import java.util.List;

/**
 * What a leader knows about one other member.
 *
 * <p>Entries are pipelined up to a byte window. After a rejection or a connection failure the
 * member is <i>probed</i> instead: it receives only empty appends, until it accepts one.
 */
final class FollowerProgress {
  private static final long NEVER = Long.MIN_VALUE;

  /** A batching leader of the Standby appends every other tick, with jitter. */
  private static final int MAX_BATCHING_GAP_TICKS = 3;

  /** With more unacknowledged appends, the member's disk may be slow. */
  private static final int MAX_PROMPT_APPEND_COUNT = 2;

  private record InflightAppend(long lastIndex, int size) {}

  final long memberId;
  final LagTracker lagTracker = new LagTracker();

  /** Whether the next flush sends an append that requires a response. */
  boolean heartbeatDue = true;

  /** Whether the next flush sends an append whose acknowledgement confirms reads. */
  boolean confirmationDue;

  /** Whether the next flush sends an append to announce the commit index. */
  boolean announcementDue;

  long announcedCommitIndex;
  boolean readingStore;

  /** Entries that were read from the store for the next append. */
  List<LogEntry> loadedEntries = List.of();

  private final ArrayDeque<InflightAppend> inflightAppends = new ArrayDeque<>();
  private long inflightBytes;
  private long nextIndex;
  private long matchIndex;
  private boolean probing;
  private long matchIndexAtLastTick;

  /** The ticks since the last one at which the match index had advanced. */
  private long idleTickCount = MAX_BATCHING_GAP_TICKS;

  /** The {@link #idleTickCount} that the last advance has ended. */
  private long lastGapTickCount = MAX_BATCHING_GAP_TICKS;

  private boolean streaming;

  /** The last sequence that was used before probing began. */
  private long staleSequence;

  private long acceptedSequence;
  private long respondedSequence;
  private long responseNanos = NEVER;

  FollowerProgress(long memberId, long nextIndex) {
    this.memberId = memberId;
    this.nextIndex = nextIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getRespondedSequence() {
    return respondedSequence;
  }

  long getResponseNanos() {
    return responseNanos;
  }

  boolean isProbing() {
    return probing;
  }

  /**
   * Returns whether appends are so frequent that they serve as heartbeats and carry each commit.
   */
  boolean isStreaming() {
    return streaming;
  }

  /** Returns whether the member will probably have synced its next append within milliseconds. */
  boolean isAcknowledgingPromptly() {
    return streaming && inflightAppends.size() <= MAX_PROMPT_APPEND_COUNT;
  }

  void recordTick(boolean batching) {
    if (matchIndex > matchIndexAtLastTick && !probing) {
      lastGapTickCount = idleTickCount;
      idleTickCount = 0;
    } else {
      idleTickCount++;
    }
    streaming =
        !probing
            && Math.max(idleTickCount, lastGapTickCount) < (batching ? MAX_BATCHING_GAP_TICKS : 1);
    matchIndexAtLastTick = matchIndex;
  }

  boolean hasWindow(int maxInflightBytes) {
    return !probing && inflightBytes < maxInflightBytes;
  }

  void recordSent(List<LogEntry> entries) {
    int size = RaftMessageCodec.getEntriesSize(entries);
    nextIndex += entries.size();
    inflightAppends.add(new InflightAppend(nextIndex - 1, size));
    inflightBytes += size;
  }

  void recordResponse(long sequence, long nowNanos) {
    respondedSequence = Math.max(respondedSequence, sequence);
    responseNanos = nowNanos;
  }

  void recordAcceptance(long sequence, long acceptedIndex) {
    acceptedSequence = Math.max(acceptedSequence, sequence);
    probing &= sequence <= staleSequence;
    matchIndex = Math.max(matchIndex, acceptedIndex);
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inflightAppends.isEmpty() && inflightAppends.element().lastIndex() <= matchIndex) {
      inflightBytes -= inflightAppends.remove().size();
    }
  }

  /** Returns whether the rejected request precedes an accepted one or the current probe. */
  boolean isRejectionStale(long sequence) {
    return sequence <= Math.max(staleSequence, acceptedSequence);
  }

  /**
   * Probes after {@code index}. {@code lastSequence} is the last sequence that the leader has used.
   */
  void startProbing(long index, long lastSequence) {
    if (index < matchIndex) {
      // The member has lost entries, or a rejection was reordered. A lower matchIndex is always
      // safe.
      matchIndex = 0;
    }
    nextIndex = index + 1;
    probing = true;
    staleSequence = lastSequence;
    inflightAppends.clear();
    inflightBytes = 0;
    loadedEntries = List.of();
  }
}
