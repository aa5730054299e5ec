package io.batondb.raft;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One member of one Raft group, without I/O or threads. All methods are called on one thread.
 *
 * <p>Calls change memory and ask the host for a {@link #flush}, which writes and sends for all of
 * them together. After a flush the host applies the entries up to {@link #getCommitIndex}. An
 * {@link IllegalStateException} reports a violated invariant, and the node must not be used
 * afterwards.
 */
public final class RaftNode {
  /** A group that continues without the report of a silent voter skips this many terms. */
  public static final int SKIPPED_TERM_COUNT = Uncertainty.SKIPPED_TERM_COUNT;

  /** The result of a {@link #requestReadIndex} that has failed. */
  public static final long NO_READ_INDEX = -1;

  private final RaftContext context;
  private final RaftLog log;
  private final ReadIndexQueue reads = new ReadIndexQueue();
  private final RoleMachine roles;

  /**
   * Recovers the group from {@code store}.
   *
   * @param initial applies only if the store has no state. It is the same on all founding members,
   *     and {@link Membership#EMPTY} on a member that joins later.
   */
  public RaftNode(
      int groupId,
      long selfId,
      Membership initial,
      RaftSettings settings,
      LogStore store,
      RaftHost host) {
    context = new RaftContext(selfId, settings, host);
    log = new RaftLog(groupId, initial, store, context);
    roles = new RoleMachine(context, log, reads);
  }

  /**
   * Records, before the first message after a restart, that the store may lack writes that were
   * durable. See {@link Uncertainty}.
   *
   * @param droppedWrite whether the store has found and dropped a torn or damaged write
   */
  public void markUncertain(boolean droppedWrite) {
    roles.markUncertain(droppedWrite);
  }

  /**
   * Makes a node whose store looks intact after a crash wait briefly for the other voters' logs.
   * Call it before the first message. See {@link Uncertainty}.
   */
  public void awaitReports() {
    roles.awaitReports();
  }

  /**
   * Runs {@code listener} before this uncertain node votes if most voters are uncertain or have
   * lost their logs, so that the best log may lack committed entries.
   */
  public void setSuspectMajorityListener(Runnable listener) {
    Uncertainty uncertainty = roles.getUncertainty();
    if (uncertainty != null) {
      uncertainty.setSuspectMajorityListener(listener);
    }
  }

  /**
   * Returns whether {@link #markUncertain} is still in force, in this run or from an earlier one.
   */
  public boolean isUncertain() {
    return log.getState().isUncertain();
  }

  /**
   * Lets an uncertain node continue without the voters that {@code isExempt} selects. The store
   * must have everything that this node has acknowledged to them, or committed with them.
   */
  public void exemptVoters(LongPredicate isExempt) {
    Uncertainty uncertainty = roles.getUncertainty();
    if (uncertainty != null) {
      uncertainty.exemptVoters(isExempt);
    }
  }

  /** Returns the silent voters without which this uncertain node grants no vote. */
  public List<Long> listAwaitedVoters() {
    Uncertainty uncertainty = roles.getUncertainty();
    return uncertainty == null ? List.of() : uncertainty.listAwaitedVoters();
  }

  /**
   * Returns whether a quorum has responded for an election timeout, and has no leader because of
   * {@link #listAwaitedVoters}.
   */
  public boolean isBlockingQuorum() {
    Uncertainty uncertainty = roles.getUncertainty();
    return uncertainty != null && uncertainty.isBlockingQuorum();
  }

  /** Sends a message that {@code memberId} answers in any role, without changing its term. */
  public void probeMember(long memberId) {
    long firstTerm = Incarnations.getFirstTerm(Incarnations.getIncarnation(getTerm()));
    context.sendMessage(memberId, new RaftMessage.LogQuery(firstTerm, 0));
  }

  /** With false, the node steps down and starts no election. It still votes and acknowledges. */
  public void setCandidacy(boolean candidacy) {
    roles.setCandidacy(candidacy);
  }

  /**
   * Returns whether the group has continued, after a possible loss, without entries that this node
   * may have applied. It follows no leader, and the host must replace it.
   */
  public boolean isDiverged() {
    return roles.isDiverged();
  }

  /** Leaves the role, and ignores all messages and timeouts until {@link #enterIncarnation}. */
  public void leaveGroup() {
    roles.leaveGroup();
  }

  public boolean hasLeftGroup() {
    return roles.hasLeftGroup();
  }

  /** Continues in the first term of a later {@code incarnation}. The log must be empty. */
  public void enterIncarnation(long incarnation) {
    if (getLastIndex() > 0) {
      throw new IllegalStateException(
          "a log with lastIndex=%d cannot join incarnation=%d"
              .formatted(getLastIndex(), incarnation));
    }
    roles.enterIncarnation(incarnation);
  }

  /**
   * Becomes the only member of a later {@code incarnation}, without a quorum of the present group,
   * which may have committed more. The log keeps its committed entries and those up to {@code
   * lastIndex}. The new membership and {@code command}, if any, follow them in one write.
   */
  public void foundGroup(long incarnation, long lastIndex, byte @Nullable [] command) {
    roles.enterIncarnation(incarnation);
    log.discardAfter(Math.clamp(lastIndex, getCommitIndex(), getLastIndex()));
    log.appendEntry(LogEntry.Type.MEMBERSHIP, Membership.EMPTY.withVoter(getSelfId()).encode());
    if (command != null) {
      log.appendEntry(LogEntry.Type.COMMAND, command);
    }
    campaign();
  }

  /**
   * Makes a leader that has learned of lost entries campaign in a new era. A member that returns
   * with those entries can then never win, and finds itself diverged.
   */
  public void beginEra() {
    roles.beginEra();
  }

  /** Returns whether the current term is in a later era than {@code term}. */
  public boolean hasBegunEraAfter(long term) {
    return Eras.isInLaterEra(getTerm(), term);
  }

  /** Continues in the next term, so that the present leader needs a new election. */
  public void advanceTerm() {
    roles.advanceTerm();
  }

  /**
   * Reports that an entry of {@code term} does not continue the applied state. Returns whether a
   * later era explains that: a restored majority may have used the term twice. The node is then
   * {@link #isDiverged}.
   */
  public boolean markDiverged(long term) {
    return roles.markDiverged(term);
  }

  /** Checks the timeouts. The host calls it twice per heartbeat interval. */
  public void tick() {
    roles.tick();
  }

  public void receive(long fromMemberId, RaftMessage message) {
    roles.receive(fromMemberId, message);
  }

  /**
   * Advances the commit index, submits at most one write, sends at most one append per follower,
   * and completes reads.
   */
  public void flush() {
    if (context.takeFlushRequest()) {
      roles.flush();
    }
  }

  /**
   * Starts a pre-vote without waiting for the timeout. It does nothing on a leader or a non-voter.
   */
  public void campaign() {
    roles.startElection(RaftMessage.VoteKind.PRE_VOTE);
  }

  /**
   * Proposes the voter {@code memberId}, which may be this node, in place of a dead or slow leader.
   * The node keeps following. A member that a quorum, itself included, has nominated within one
   * heartbeat interval starts an election at once. The host repeats the call on each tick.
   */
  public void nominateSuccessor(long memberId) {
    roles.nominateSuccessor(memberId);
  }

  /** Returns the cause of this node's last election. */
  public ElectionCause getElectionCause() {
    return roles.getElectionCause();
  }

  /** Returns whether this node leads and is not transferring its leadership. */
  public boolean canPropose() {
    Leader leader = roles.getLeader();
    return leader != null && !leader.isTransferring();
  }

  /**
   * Appends a command, which needs {@link #canPropose}, and returns its index. {@code payload} is
   * not copied.
   */
  public long propose(byte[] payload) {
    if (!canPropose()) {
      throw new IllegalStateException(
          "memberId=%d cannot propose in term=%d with leaderId=%d"
              .formatted(context.selfId, getTerm(), getLeaderId()));
    }
    return log.appendEntry(LogEntry.Type.COMMAND, payload);
  }

  /**
   * Passes to {@code callback}, during a later flush, a committed index that covers everything
   * committed before this call. It passes {@link #NO_READ_INDEX} if this node does not lead, ceases
   * to, or has 262,144 pending reads.
   */
  public void requestReadIndex(LongConsumer callback) {
    if (isLeader()) {
      reads.addRead(callback);
    } else {
      reads.failRead(callback);
    }
    context.requestFlush();
  }

  public long getSelfId() {
    return context.selfId;
  }

  /**
   * Continues with the same log as the member {@code memberId}, which the group has never had. The
   * node leaves its role at once, and takes no further part under its previous id.
   */
  public void changeSelfId(long memberId) {
    roles.changeSelfId(memberId);
  }

  public boolean isLeader() {
    return roles.getLeader() != null;
  }

  public long getTerm() {
    return log.getState().getTerm();
  }

  /** Returns the leader of the current term, or 0 if none is known. */
  public long getLeaderId() {
    return roles.getLeaderId();
  }

  /**
   * Returns the highest index known to be committed. It may exceed the durable index, and restarts
   * at the base.
   */
  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** Returns the leader's commit index as last announced, which this log may not reach. */
  public long getLeaderCommitIndex() {
    return isLeader() ? getCommitIndex() : log.getAnnouncedCommitIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  /** Returns the index just before the first retained entry. */
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  /** Returns the point at {@code index}, from the base to the last index. */
  public LogPoint getLogPoint(long index) {
    return log.getTerms().getPoint(index);
  }

  /**
   * Reads committed entries from {@code fromIndex} to at most {@code toIndex}, and stops at the
   * latest after the entry at which the payloads reach {@code maxBytes}.
   *
   * @param onRead runs inside this call unless the store is read. It receives no entry if {@code
   *     fromIndex} has been discarded.
   */
  public void readEntries(
      long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    log.readEntries(fromIndex, toIndex, maxBytes, onRead);
  }

  /** Returns the payload bytes of the entries in memory. */
  public long getCachedBytes() {
    return log.getCachedBytes();
  }

  /**
   * Writes the retained entries again, so that the store can free their old location. It does
   * nothing if the log changes meanwhile.
   *
   * @param onFinished receives false if the entries exceed {@code maxBytes}. It may run inside this
   *     call.
   */
  public void rewriteEntries(int maxBytes, Consumer<Boolean> onFinished) {
    new LogRewrite(log, maxBytes, onFinished).advance();
  }

  /** Raises the commit index to {@code point}, which the host has applied, if the log has it. */
  public void reportCommitted(LogPoint point) {
    if (log.getTerms().contains(point.index(), point.term())) {
      log.advanceCommitIndex(point.index());
    }
  }

  /**
   * Returns the index from which a leader lacks entries that this node knows as committed, or 0.
   * The node has then left its group, and keeps its log.
   */
  public long getOverruledIndex() {
    return roles.getOverruledIndex();
  }

  /** Sets {@link #getOverruledIndex}, which the host has found without the leader's log. */
  public void markOverruled(long index) {
    roles.markOverruled(index);
  }

  /** Like {@link #getCommitIndex}, with what earlier runs have stored. */
  public long getKnownCommitIndex() {
    return log.getKnownCommitIndex();
  }

  /** Returns whether {@code point} is above the base, and not in the log. */
  public boolean isMissing(LogPoint point) {
    return log.isMissing(point);
  }

  /** Drops the durable entries up to {@code upToIndex} from memory. */
  public void evictCache(long upToIndex) {
    log.evictCache(upToIndex);
  }

  /**
   * Refuses proposals and passes the leadership to the voter {@code memberId}, or aborts after the
   * minimum election timeout. It does nothing unless {@link #canPropose} holds and {@code memberId}
   * is another voter.
   */
  public void transferLeadership(long memberId) {
    runOnLeader(leader -> leader.transferLeadership(memberId));
  }

  /**
   * Returns whether this node leads, and {@code memberId} responds and has all that was committed
   * at the last heartbeat.
   */
  public boolean isCaughtUp(long memberId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isCaughtUp(memberId);
  }

  /** Like {@link #isCaughtUp}, but permits a small, steady lag: see {@link LagTracker}. */
  public boolean isKeepingUp(long memberId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.isKeepingUp(memberId);
  }

  /**
   * Returns whether this node leads, and {@code memberId} has responded within the minimum election
   * timeout.
   */
  public boolean hasRecentResponse(long memberId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.hasRecentResponse(memberId);
  }

  /**
   * Returns whether this node leads and a quorum has responded within the maximum election timeout.
   */
  public boolean hasRecentQuorum() {
    Leader leader = roles.getLeader();
    return leader != null && leader.hasRecentQuorum();
  }

  /**
   * Sends no more entries to {@code memberId} until it responds. {@link RaftHost#sendMessage} may
   * call this.
   */
  public void reportUnreachable(long memberId) {
    runOnLeader(leader -> leader.reportUnreachable(memberId));
  }

  /** Returns the last membership in the log, committed or not. */
  public Membership getMembership() {
    return log.getState().getMembership();
  }

  /** Returns the membership as of {@code index}, from the base to the last index. */
  public Membership getMembershipAt(long index) {
    log.getTerms().checkIndex(index);
    return log.getState().getMembershipAt(index);
  }

  /** Returns whether {@link #getMembership} is not known to be committed. */
  public boolean hasPendingMembershipChange() {
    return log.hasPendingMembershipChange();
  }

  /**
   * Appends {@code next}, which takes effect at once. A leader that is no voter in it steps down
   * after the commit. A removed member receives nothing more, so the host has to stop it.
   *
   * @return false unless {@link #canPropose} holds, an entry of this term is committed and no
   *     change is pending
   * @throws IllegalArgumentException if {@code next} has no voter, or adds or removes more than one
   */
  public boolean changeMembership(Membership next) {
    Leader leader = roles.getLeader();
    return leader != null && leader.changeMembership(next);
  }

  /**
   * Returns the index up to which {@code memberId} durably has this leader's log, or 0 if that is
   * unknown.
   */
  public long getMatchIndex(long memberId) {
    Leader leader = roles.getLeader();
    return leader == null ? 0 : leader.getMatchIndex(memberId);
  }

  /**
   * Limits {@link #getCompactableIndex} to {@code index}. Only a leader has a limit, which is 0 at
   * the start of its term.
   */
  public void setRetentionLimit(long index) {
    runOnLeader(leader -> leader.setRetentionLimit(index));
  }

  /**
   * Returns min(retention limit, all members' match indexes), as last announced by the leader. It
   * can decrease, and can exceed the local commit index.
   */
  public long getCompactableIndex() {
    return roles.getCompactableIndex();
  }

  /**
   * Discards the entries up to the committed {@code index}, whose effects the host has made
   * durable.
   */
  public void compactLog(long index) {
    log.compact(index);
  }

  /**
   * Returns the members whose next entry this leader has discarded, or for which the host
   * {@linkplain RaftHost#prefersSnapshot prefers} that. They still receive heartbeats. The host
   * must send the snapshots without waiting for a commit in this term, which may need those
   * members.
   */
  public List<Long> getMembersNeedingSnapshot() {
    Leader leader = roles.getLeader();
    return leader == null ? List.of() : leader.getMembersNeedingSnapshot();
  }

  /**
   * Continues the log after a snapshot, which the host has made durable before this call.
   * Replication then resumes by itself. A late or repeated snapshot is harmless: entries after a
   * matching {@code point} are kept.
   *
   * @param point the sender's {@link #getLogPoint} of a committed index
   * @param membership the sender's {@link #getMembershipAt} of that index
   */
  public void restoreSnapshot(LogPoint point, Membership membership, Runnable onDurable) {
    roles.restoreSnapshot(point, membership, onDurable);
  }

  private void runOnLeader(Consumer<Leader> action) {
    Leader leader = roles.getLeader();
    if (leader != null) {
      action.accept(leader);
    }
  }
}
