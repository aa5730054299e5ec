package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;
import java.util.List;

/** Builds the appends of one term, and applies the responses to each member's progress. */
final class Replicator {
  private final RaftContext context;
  private final RaftLog log;
  private final long term;
  private long lastSequence;

  Replicator(RaftContext context, RaftLog log) {
    this.context = context;
    this.log = log;
    term = log.getState().getTerm();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Sends at most one append to the member, and none if nothing is due. */
  void sendAppend(FollowerProgress progress, long compactableIndex) {
    List<LogEntry> entries =
        hasSendableEntries(progress) ? takeStorableEntries(progress) : List.of();
    // The acknowledgement of the entries confirms the reads too, one sync later.
    boolean responseRequired =
        progress.heartbeatDue
            || (progress.confirmationDue
                && (entries.isEmpty()
                    || !progress.isAcknowledgingPromptly()
                    || !context.isBatching()));
    if (entries.isEmpty() && !responseRequired && !progress.announcementDue) {
      return;
    }
    // A member that needs a snapshot is probed at the base, which it accepts after the snapshot.
    LogPoint previous =
        log.getTerms().getPoint(Math.max(progress.getNextIndex() - 1, log.getBaseIndex()));
    var request =
        new AppendRequest(
            term,
            ++lastSequence,
            previous,
            log.getCommitIndex(),
            compactableIndex,
            responseRequired,
            entries);
    progress.heartbeatDue = false;
    progress.confirmationDue = false;
    progress.announcementDue = false;
    progress.announcedCommitIndex =
        Math.min(request.commitIndex(), previous.index() + entries.size());
    if (!entries.isEmpty()) {
      progress.recordSent(entries);
      if (hasSendableEntries(progress)) {
        context.requestFlush();
      }
    }
    context.sendMessage(progress.memberId, request);
  }

  /** A quorum may need a voter, so only a learner waits for a snapshot that it could do without. */
  boolean needsSnapshot(FollowerProgress progress) {
    return progress.getNextIndex() <= log.getBaseIndex()
        || (progress.getNextIndex() == 1
            && !log.getState().getMembership().isVoter(progress.memberId)
            && context.prefersSnapshot());
  }

  private boolean hasSendableEntries(FollowerProgress progress) {
    return progress.getNextIndex() <= log.getLastIndex()
        && !needsSnapshot(progress)
        && progress.hasWindow(context.settings.maxInflightBytes())
        && !context.deferIfCongested(progress.memberId);
  }

  /** Uncommitted entries are always sent, because their admission has checked the disks. */
  private List<LogEntry> takeStorableEntries(FollowerProgress progress) {
    List<LogEntry> entries = takeEntries(progress);
    if (entries.isEmpty() || entries.getFirst().index() > log.getCommitIndex()) {
      return entries;
    }
    int count =
        context.countStorableEntries(progress.memberId, log.getState().getMembership(), entries);
    if (count == entries.size()) {
      return entries;
    }
    progress.loadedEntries = entries.subList(count, entries.size());
    return entries.subList(0, count);
  }

  /**
   * Returns the member's next entries if they are in memory, and otherwise reads them for a later
   * flush.
   */
  private List<LogEntry> takeEntries(FollowerProgress progress) {
    long nextIndex = progress.getNextIndex();
    int maxBytes = context.settings.maxAppendBytes();
    List<LogEntry> loaded = progress.loadedEntries;
    progress.loadedEntries = List.of();
    if (log.isCached(nextIndex)) {
      return log.getCachedEntries(nextIndex, log.getLastIndex(), maxBytes);
    }
    if (!loaded.isEmpty() && loaded.getFirst().index() == nextIndex) {
      return loaded;
    }
    if (!progress.readingStore) {
      progress.readingStore = true;
      log.readEntries(
          nextIndex,
          log.getLastIndex(),
          maxBytes,
          entries -> {
            progress.readingStore = false;
            progress.loadedEntries = entries;
            context.requestFlush();
          });
    }
    return List.of();
  }

  void handleAcceptance(FollowerProgress progress, AppendAccepted accepted) {
    if (accepted.matchIndex() > log.getLastIndex()) {
      throw new IllegalStateException(
          "memberId=%d acknowledged matchIndex=%d, above lastIndex=%d, in term=%d"
              .formatted(progress.memberId, accepted.matchIndex(), log.getLastIndex(), term));
    }
    progress.recordResponse(accepted.sequence(), context.getNanos());
    progress.recordAcceptance(accepted.sequence(), accepted.matchIndex());
    context.requestFlush();
  }

  void handleRejection(FollowerProgress progress, AppendRejected rejected) {
    progress.recordResponse(rejected.sequence(), context.getNanos());
    context.requestFlush();
    if (progress.isRejectionStale(rejected.sequence())) {
      return;
    }
    long rejectedNextIndex = progress.getNextIndex();
    progress.startProbing(log.getTerms().findPossibleMatch(rejected.hint()), lastSequence);
    // The same probe would be rejected again, so it waits for the heartbeat.
    progress.heartbeatDue |=
        progress.getNextIndex() != rejectedNextIndex && !needsSnapshot(progress);
  }
}
