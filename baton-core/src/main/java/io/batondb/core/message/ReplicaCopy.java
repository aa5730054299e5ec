package io.batondb.core.message;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.batondb.raft.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has of its partition, whether or not its group has a leader.
 *
 * @param leads whether it leads with a quorum
 * @param usable whether its log and rows can found a group
 * @param voterIds the voters of the last membership in its log
 * @param awaitedVoterIds the voters that must confirm its log before it votes
 * @param lastPoint the end of its log, or the last applied entry if that is later
 * @param verifiedIndex the end of what it knows to be committed
 * @param truncatable whether its row store has nothing from beyond {@code verifiedIndex}. After a
 *     restart, that is unknown until a leader has confirmed the log.
 * @param position the end of its applied stream, whose last record has {@code timeMillis} and whose
 *     last role record is {@code role}
 * @param logEnd null while the replica reads it from the disk
 */
public record ReplicaCopy(
    int partition,
    long memberId,
    long incarnation,
    boolean leads,
    boolean usable,
    List<Long> voterIds,
    List<Long> awaitedVoterIds,
    LogPoint lastPoint,
    long verifiedIndex,
    boolean truncatable,
    long position,
    long timeMillis,
    RoleEntry role,
    @Nullable LogEnd logEnd) {
  @JsonIgnore
  public int getServerId() {
    return MemberIds.getServerId(memberId);
  }

  /** Returns {@code logEnd}, or the end of the applied stream while that is unknown. */
  @JsonIgnore
  public LogEnd getKnownEnd() {
    return logEnd != null ? logEnd : new LogEnd(role.epoch(), position, timeMillis);
  }

  /** Returns whether the replica has never had an entry, and is in no group. */
  @JsonIgnore
  public boolean isBlank() {
    return lastPoint.index() == 0 && voterIds.isEmpty();
  }
}
