package io.batondb.verification.simulation.cluster;

import io.batondb.core.common.DiskIdentity;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.Membership;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.GroupLog;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of every Raft member that a pair has ever had. A log stays here after its disk is
 * lost or its replica is deleted, since what it held has counted toward a majority.
 */
public final class DurableLogs {
  /** The Raft group of one partition, in one generation of one cluster. */
  public record Group(String cluster, long generation, int partition) {}

  private record Member(SimulatedServer server, int groupId, GroupLog log) {
    boolean isOnDisk() {
      return server.getDisk().getImage().getLog(groupId).equals(log);
    }
  }

  /** An entry that a member had synced before a flipped bit destroyed its last batch. */
  private record DamagedEntry(Group group, long memberId, LogPoint point) {}

  private record AppendedMembership(LogPoint point, Membership membership) {}

  private final Map<Group, Map<Long, Member>> membersByGroup = new HashMap<>();

  /** Raft uses a membership from the moment that it is appended, before any disk has it. */
  private final Map<Group, Set<AppendedMembership>> appendedByGroup = new HashMap<>();

  /** The servers that run on another disk than their own, or have lost their address. */
  private final Set<SimulatedServer> misconfiguredServers = new HashSet<>();

  private final Set<DamagedEntry> damagedEntries = new HashSet<>();
  private final Set<Integer> partitionsWithRestoredEntry = new HashSet<>();

  /** Keeps the entries of {@code intact} that {@code server} has just lost in their majorities. */
  public void preserveLastBatch(SimulatedServer server, DiskImage intact) {
    DiskImage damaged = server.getDisk().getImage().createBlockImage();
    membersByGroup.forEach((group, members) ->
        members.forEach((memberId, member) -> {
          if (member.server().equals(server)) {
            intact.getLog(member.groupId()).getEntries().stream()
                .map(entry -> new LogPoint(entry.index(), entry.term()))
                .filter(point -> !damaged.getLog(member.groupId()).hasEntry(point))
                .forEach(point -> damagedEntries.add(new DamagedEntry(group, memberId, point)));
          }
        }));
  }

  void setMisconfigured(SimulatedServer server, boolean misconfigured) {
    if (misconfigured) {
      misconfiguredServers.add(server);
    } else {
      misconfiguredServers.remove(server);
    }
  }

  boolean isMisconfigured(SimulatedServer server) {
    return misconfiguredServers.contains(server);
  }

  /** Records the memberships in a write that {@code server} has submitted. */
  void recordSubmission(SimulatedServer server, LogWrite write) {
    for (LogEntry entry : write.entries()) {
      if (entry.type() == LogEntry.Type.MEMBERSHIP) {
        getAppended(server.getGroup(DiskIdentity.getPartition(write.groupId())))
            .add(
                new AppendedMembership(
                    new LogPoint(entry.index(), entry.term()),
                    Membership.readFrom(ByteBuffer.wrap(entry.payload()))));
      }
    }
  }

  private Set<AppendedMembership> getAppended(Group group) {
    return appendedByGroup.computeIfAbsent(group, _ -> new HashSet<>());
  }

  /** Records that {@code server} has made a write to {@code groupId} durable. */
  void recordWrite(SimulatedServer server, int groupId) {
    DiskImage image = server.getDisk().getImage();
    DiskIdentity identity = Objects.requireNonNull(image.findIdentity());
    if (groupId == DiskIdentity.GROUP_ID) {
      identity.members().values().forEach(member -> recordRenewal(server, member));
      return;
    }
    int partition = DiskIdentity.getPartition(groupId);
    DiskIdentity.Member member = identity.members().get(partition);
    if (member == null
        || member.groupId() != groupId
        || isSuperseded(server, partition, member.id())) {
      return;
    }
    GroupLog log = image.getLog(groupId);
    Map<Long, Member> members = getMembers(server.getGroup(partition));
    members.put(member.id(), new Member(server, groupId, log));
    if (log.getEntries().isEmpty()
        && log.getBaseIndex() > 0
        && members.values().stream().noneMatch(other -> log.copyEntriesUpToBase(other.log()))) {
      throw new AssertionError(
          "P9: server=%s has installed a snapshot of partition=%d at index=%d, which no log holds"
              .formatted(server, partition, log.getBaseIndex()));
    }
  }

  /**
   * If {@code member} has taken over a log, later writes to it do not count for earlier members.
   */
  private void recordRenewal(SimulatedServer server, DiskIdentity.Member member) {
    GroupLog log = server.getDisk().getImage().getLog(member.groupId());
    Map<Long, Member> members =
        getMembers(server.getGroup(DiskIdentity.getPartition(member.groupId())));
    if (!members.containsKey(member.id()) && member.initialVoters().isEmpty()) {
      members.replaceAll((_, other) ->
          other.log().equals(log) ? new Member(server, other.groupId(), log.copy()) : other);
      members.put(member.id(), new Member(server, member.groupId(), log));
    }
  }

  private Map<Long, Member> getMembers(Group group) {
    return membersByGroup.computeIfAbsent(group, _ -> new TreeMap<>());
  }

  /**
   * Returns whether a later process on a copy of the disk of {@code server} acts as {@code
   * memberId}. What {@code server} writes from then on counts toward no majority.
   */
  private boolean isSuperseded(SimulatedServer server, int partition, long memberId) {
    Member member = getMembers(server.getGroup(partition)).get(memberId);
    return member != null
        && !member.server().equals(server)
        && getStartCount(member.server()) > getStartCount(server);
  }

  private static long getStartCount(SimulatedServer server) {
    DiskIdentity identity = server.getDisk().getImage().findIdentity();
    return identity == null ? 0 : identity.runs().getLast().startCount();
  }

  /** Returns the log that {@code server} has as {@code memberId}. */
  public @Nullable GroupLog findLog(SimulatedServer server, int partition, long memberId) {
    Group group = server.getGroup(partition);
    return isSuperseded(server, partition, memberId)
        ? server
            .getDisk()
            .getImage()
            .getLog(Objects.requireNonNull(getMembers(group).get(memberId)).groupId())
        : findLog(group, memberId);
  }

  public @Nullable GroupLog findLog(Group group, long memberId) {
    Member member = getMembers(group).get(memberId);
    return member == null ? null : member.log();
  }

  /**
   * Returns a range with {@code position} that meets {@code condition}, and that a majority of the
   * voters has on disk, in the membership of its entry or in a later one. Returns null if there is
   * none.
   */
  public @Nullable DurableRange findCommittedRange(
      Group group, long position, Predicate<DurableRange> condition) {
    for (Member member : getMembers(group).values()) {
      DurableRange range = DurableRange.find(member.log(), position);
      if (range != null
          && condition.test(range)
          && streamMembershipsFrom(group, member.log(), range.point())
              .anyMatch(membership -> hasMajority(group, membership, range.point()))) {
        return range;
      }
    }
    return null;
  }

  private Stream<Membership> streamMembershipsFrom(Group group, GroupLog log, LogPoint point) {
    return Stream.concat(
        log.getMembershipsFrom(point.index()).stream(),
        getAppended(group).stream()
            .filter(appended ->
                appended.point().index() > point.index() && appended.point().term() >= point.term())
            .map(AppendedMembership::membership));
  }

  private boolean hasMajority(Group group, Membership membership, LogPoint point) {
    return membership.voters().stream()
            .filter(memberId -> hasSynced(group, memberId, point))
            .count()
        > membership.voters().size() / 2;
  }

  private boolean hasSynced(Group group, long memberId, LogPoint point) {
    GroupLog log = findLog(group, memberId);
    return (log != null && log.hasEntry(point))
        || damagedEntries.contains(new DamagedEntry(group, memberId, point));
  }

  /**
   * Returns whether the voters of {@code group} agree on their membership, and all still have their
   * logs. A group that has removed a voter, and has yet to promote its successor, is not intact.
   */
  public boolean isIntact(Group group) {
    if (misconfiguredServers.stream()
        .anyMatch(server -> server.getInfo().cluster().equals(group.cluster()))) {
      return false;
    }
    Map<Long, Member> members = getMembers(group);
    return findLatestLog(group)
        .map(GroupLog::getLastMembership)
        .filter(latest ->
            !latest.voters().isEmpty()
                && (latest.voters().size() >= 3 || latest.learners().isEmpty())
                && latest.voters().stream()
                    .map(members::get)
                    .allMatch(member ->
                        member != null
                            && member.isOnDisk()
                            && !member.server().getDisk().getImage().hasDamage(group.partition())
                            && !member.server().hasDamagedRows(group.partition())
                            && member.log().getLastMembership().equals(latest)))
        .isPresent();
  }

  /** Returns the end of the stream in the log of {@code group} that is latest in Raft's order. */
  public long getLastPosition(Group group) {
    return findLatestLog(group)
        .map(log -> DurableRange.findFloor(log, Long.MAX_VALUE))
        .map(DurableRange::endPosition)
        .orElse(0L);
  }

  /**
   * Call it before {@code copy} replaces the disk of {@code server}, together with other copies.
   */
  public void recordRestoredCopy(SimulatedServer server, DiskImage copy) {
    DiskIdentity identity = copy.findIdentity();
    if (identity != null) {
      identity
          .members()
          .forEach((partition, member) -> {
            if (getMembers(server.getGroup(partition)).values().stream()
                .anyMatch(other ->
                    Revival.findReplacedIndex(copy.getLog(member.groupId()), other.log())
                        .isPresent())) {
              partitionsWithRestoredEntry.add(partition);
            }
          });
    }
  }

  /**
   * Returns whether a recovery or a restore has brought back an entry of {@code partition} that a
   * later leader had replaced.
   */
  public boolean hasRevivedEntry(int partition) {
    return partitionsWithRestoredEntry.contains(partition) || hasRecoveryRevivedEntry(partition);
  }

  /** Like {@link #hasRevivedEntry}, without the restores. */
  public boolean hasRecoveryRevivedEntry(int partition) {
    return streamRevivals(partition).findAny().isPresent();
  }

  /** Returns the revivals by recoveries of {@code partition}, in both clusters. */
  public Stream<Revival> streamRevivals(int partition) {
    return membersByGroup.keySet().stream()
        .filter(group -> group.partition() == partition)
        .flatMap(group ->
            getMembers(group).values().stream()
                .flatMap(seed ->
                    getMembers(group).values().stream()
                        .map(other -> Revival.find(group, seed.log(), other.log()))))
        .filter(Objects::nonNull);
  }

  private Optional<GroupLog> findLatestLog(Group group) {
    return getMembers(group).values().stream()
        .map(Member::log)
        .max(
            Comparator.comparing(
                GroupLog::getLastPoint,
                Comparator.comparingLong(LogPoint::term).thenComparingLong(LogPoint::index)));
  }

  /** Returns whether {@code server} votes in {@code group}, which it may after it is drained. */
  public boolean isVoter(Group group, SimulatedServer server) {
    Map<Long, Member> members = getMembers(group);
    return findLatestLog(group).stream()
        .flatMap(log -> log.getLastMembership().voters().stream())
        .map(members::get)
        .anyMatch(member -> member != null && member.server().equals(server));
  }

  /** Returns the highest epoch that a log of {@code group} has reached, or 0. */
  public long getLastEpoch(Group group) {
    return getMembers(group).values().stream()
        .map(member -> DurableRange.findFloor(member.log(), Long.MAX_VALUE))
        .filter(Objects::nonNull)
        .mapToLong(DurableRange::epoch)
        .max()
        .orElse(0);
  }
}
