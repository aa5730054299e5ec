package io.batondb.verification.simulation.storage;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.Membership;
import io.batondb.raft.RecoveredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of one Raft group. Entries below the base stay visible to checks, but not to the
 * server.
 */
public final class GroupLog {
  private final List<LogEntry> entries = new ArrayList<>();
  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
  private LogPoint base = LogPoint.ORIGIN;
  private byte @Nullable [] state;
  private @Nullable LogEntry damagedEntry;

  public GroupLog copy() {
    var copy = new GroupLog();
    copy.entries.addAll(entries);
    copy.memberships.putAll(memberships);
    copy.base = base;
    copy.state = state;
    copy.damagedEntry = damagedEntry;
    return copy;
  }

  void applyWrite(LogWrite write) {
    LogPoint nextBase = write.base();
    if (nextBase != null) {
      if (!contains(nextBase)) {
        entries.clear();
        memberships.clear();
      }
      base = nextBase;
    }
    for (LogEntry entry : write.entries()) {
      if (entry.index() <= base.index() || entry.index() > getLastIndex() + 1) {
        throw new AssertionError(
            "index=%d does not fit the log of groupId=%d with base=%s, lastIndex=%d"
                .formatted(entry.index(), write.groupId(), base, getLastIndex()));
      }
      while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
        memberships.remove(entries.removeLast().index());
      }
      addEntry(entry);
    }
    if (write.state() != null) {
      state = write.state();
    }
  }

  private void addEntry(LogEntry entry) {
    entries.add(entry);
    if (entry.type() == LogEntry.Type.MEMBERSHIP) {
      memberships.put(entry.index(), Membership.readFrom(ByteBuffer.wrap(entry.payload())));
    }
  }

  boolean contains(LogPoint point) {
    return point.index() > base.index() && hasEntry(point);
  }

  /** Returns whether the log has or has had the entry at {@code point}. */
  public boolean hasEntry(LogPoint point) {
    return !entries.isEmpty()
        && point.index() > 0
        && point.index() <= getLastIndex()
        && getEntry(point.index()).term() == point.term();
  }

  /**
   * Takes the entries that a snapshot has skipped from {@code source}, and returns whether it has
   * them.
   */
  public boolean copyEntriesUpToBase(GroupLog source) {
    boolean found = source.hasEntry(base);
    if (found) {
      source.entries.subList(0, (int) base.index()).forEach(this::addEntry);
    }
    return found;
  }

  /** Returns the membership as of {@code index}, and all later ones. */
  public Collection<Membership> getMembershipsFrom(long index) {
    return memberships.tailMap(memberships.floorKey(index)).values();
  }

  public Membership getLastMembership() {
    return memberships.isEmpty() ? Membership.EMPTY : memberships.lastEntry().getValue();
  }

  public LogPoint getLastPoint() {
    return entries.isEmpty() ? base : new LogPoint(getLastIndex(), entries.getLast().term());
  }

  /** Returns whether the durable Raft state has a vote for {@code memberId} in {@code term}. */
  public boolean hasVote(long term, long memberId) {
    // The state begins with a format byte, the term and the vote.
    return state != null
        && ByteBuffer.wrap(state).getLong(1) == term
        && ByteBuffer.wrap(state).getLong(1 + Long.BYTES) == memberId;
  }

  /** Flips a bit in the payload of the retained entry at {@code index}. */
  public void damageEntry(long index) {
    damagedEntry = getEntry(index);
  }

  /** Returns the index of the retained entry that is damaged, or 0. */
  public long findDamagedIndex() {
    return damagedEntry != null && contains(new LogPoint(damagedEntry.index(), damagedEntry.term()))
        ? damagedEntry.index()
        : 0;
  }

  /** Returns whether the durable Raft state says that the member may have lost a write. */
  boolean isUncertain() {
    return state != null && state.length > 0 && state[0] % 3 == 2;
  }

  private LogEntry getEntry(long index) {
    return entries.get((int) (index - entries.getFirst().index()));
  }

  long getLastIndex() {
    return entries.isEmpty() ? base.index() : entries.getLast().index();
  }

  public long getBaseIndex() {
    return base.index();
  }

  /**
   * Returns all entries, including those that the server has truncated from the start of the log.
   */
  public List<LogEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  List<LogEntry> readEntries(long fromIndex, long toIndex, int maxBytes) {
    var result = new ArrayList<LogEntry>();
    long byteCount = 0;
    for (long index = fromIndex;
        index > base.index() && index <= Math.min(toIndex, getLastIndex());
        index++) {
      result.add(getEntry(index));
      byteCount += result.getLast().payload().length;
      if (byteCount >= maxBytes) {
        break;
      }
    }
    return result;
  }

  RecoveredLog recover() {
    var termStarts = new ArrayList<LogPoint>();
    for (LogEntry entry : entries) {
      if (entry.index() > base.index()
          && (termStarts.isEmpty() || termStarts.getLast().term() != entry.term())) {
        termStarts.add(new LogPoint(entry.index(), entry.term()));
      }
    }
    return new RecoveredLog(base, termStarts, getLastIndex(), state);
  }

  long getSizeBytes() {
    long sizeBytes = 0;
    for (long index = base.index() + 1; index <= getLastIndex(); index++) {
      sizeBytes += getEntry(index).payload().length;
    }
    return sizeBytes;
  }
}
