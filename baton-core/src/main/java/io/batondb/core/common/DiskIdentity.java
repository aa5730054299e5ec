package io.batondb.core.common;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskRun;
import io.batondb.core.message.MemberIds;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.raft.LogStore;
import io.batondb.raft.LogWrite;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whose logs a disk holds. It is stored in the write-ahead log, so it is durable before any of
 * them.
 *
 * @param serverId 0 if a release that did not record it has written the identity
 * @param runs see {@link DiskHistory#runs}
 * @param distrustReason why the server's earlier members are not on this disk, until the new ones
 *     have replaced them
 * @param generation see {@link Topology#generations}
 * @param members by partition
 * @param retiredGroupIds the groups of removed members whose log and rows may still exist
 * @param createdCount how many members have been created after the founding ones
 */
public record DiskIdentity(
    long diskId,
    int serverId,
    List<DiskRun> runs,
    @Nullable String distrustReason,
    long generation,
    SortedMap<Integer, Member> members,
    List<Integer> retiredGroupIds,
    int createdCount) {
  /** The log group whose state is the identity. */
  public static final int GROUP_ID = Integer.MAX_VALUE;

  private static final int GROUP_IDS_PER_PARTITION = Integer.MAX_VALUE / Limits.MAX_PARTITION_COUNT;

  /**
   * The replica of one partition.
   *
   * @param groupId the key of its log and of its saved state; a later replica of the partition has
   *     another one
   * @param initialVoters empty unless it has founded the group
   */
  public record Member(long id, int groupId, @JsonProperty("founders") List<Long> initialVoters) {}

  public DiskIdentity {
    runs = Objects.requireNonNullElse(runs, List.of());
  }

  /** Returns the partition of {@link Member#groupId}. */
  public static int getPartition(int groupId) {
    return groupId % Limits.MAX_PARTITION_COUNT;
  }

  public static @Nullable DiskIdentity read(LogStore store) {
    byte[] state = store.getRecoveredLog(GROUP_ID).state();
    return state == null ? null : Json.decode(state, DiskIdentity.class);
  }

  public DiskHistory toHistory() {
    return new DiskHistory(diskId, runs);
  }

  /** Returns the id of the server that has written the disk, or 0 if that is unknown. */
  public int findOwnerId() {
    return members.values().stream()
        .map(member -> MemberIds.getServerId(member.id()))
        .findAny()
        .orElse(serverId);
  }

  public void write(LogStore store, Runnable onDurable) {
    store.write(new LogWrite(GROUP_ID, null, List.of(), Json.encode(this)), onDurable);
  }

  /**
   * Returns the identity of an empty disk. A server is an initial voter at most once per
   * generation, because it may have voted, and only with the placement that all initial voters use.
   * One that starts after the placement has changed is like one that started in time and then
   * paused.
   *
   * @param previousGeneration that of the previous disk of the server, or -1
   */
  public static DiskIdentity create(
      ServerInfo self, Topology topology, long previousGeneration, RandomGenerator random) {
    long generation = topology.getGeneration(self.cluster());
    var members = new TreeMap<Integer, Member>();
    List<List<Integer>> initialVoters =
        previousGeneration < generation ? topology.getInitialVoters(self.cluster()) : List.of();
    for (int partition = 0; partition < initialVoters.size(); partition++) {
      if (initialVoters.get(partition).contains(self.id())) {
        members.put(
            partition,
            new Member(
                MemberIds.forInitialVoter(self.id(), generation),
                partition,
                initialVoters.get(partition).stream()
                    .map(id -> MemberIds.forInitialVoter(id, generation))
                    .toList()));
      }
    }
    return new DiskIdentity(
        createDiskId(random), self.id(), List.of(), null, generation, members, List.of(), 0);
  }

  private static long createDiskId(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** Returns a copy in which {@code run} of the server {@code ownerId} is the current one. */
  public DiskIdentity withRun(int ownerId, DiskRun run) {
    return withDisk(toHistory().withRun(run), ownerId, distrustReason);
  }

  /**
   * Returns the identity of another disk with the same logs and rows, and a new member for each of
   * them. The previous ids stay with the disk that has everything they have written.
   */
  public DiskIdentity withRenewedDisk(String reason, RandomGenerator random) {
    DiskIdentity next =
        withDisk(new DiskHistory(createDiskId(random), List.of(runs.getLast())), serverId, reason);
    for (int partition : members.keySet()) {
      next = next.withRenewedMember(partition, random);
    }
    return next;
  }

  public DiskIdentity withoutDistrustReason() {
    return withDisk(toHistory(), serverId, null);
  }

  private DiskIdentity withDisk(DiskHistory history, int ownerId, @Nullable String reason) {
    return new DiskIdentity(
        history.diskId(),
        ownerId,
        history.runs(),
        reason,
        generation,
        members,
        retiredGroupIds,
        createdCount);
  }

  /** Returns a copy with a new, empty member for {@code partition}. */
  public DiskIdentity withMember(int partition, RandomGenerator random) {
    var next = new TreeMap<>(members);
    int groupId =
        (createdCount + 1) % GROUP_IDS_PER_PARTITION * Limits.MAX_PARTITION_COUNT + partition;
    next.put(partition, new Member(MemberIds.createRandom(serverId, random), groupId, List.of()));
    return withMembers(next, retiredGroupIds, createdCount + 1);
  }

  /**
   * Returns a copy in which the log and the rows of {@code partition} belong to a new member. It
   * neither votes nor counts until its group has added and promoted it.
   */
  public DiskIdentity withRenewedMember(int partition, RandomGenerator random) {
    var next = new TreeMap<>(members);
    Member previous = Objects.requireNonNull(members.get(partition));
    long memberId = MemberIds.createRandom(MemberIds.getServerId(previous.id()), random);
    next.put(partition, new Member(memberId, previous.groupId(), List.of()));
    return withMembers(next, retiredGroupIds, createdCount);
  }

  /** Returns a copy in which the member of {@code partition} is retired. */
  public DiskIdentity withoutMember(int partition) {
    var next = new TreeMap<>(members);
    int groupId = Objects.requireNonNull(next.remove(partition)).groupId();
    return withMembers(
        next, Stream.concat(retiredGroupIds.stream(), Stream.of(groupId)).toList(), createdCount);
  }

  public DiskIdentity withoutRetiredGroup(int groupId) {
    return withMembers(
        members, retiredGroupIds.stream().filter(id -> id != groupId).toList(), createdCount);
  }

  private DiskIdentity withMembers(
      SortedMap<Integer, Member> nextMembers, List<Integer> nextRetiredIds, int nextCreatedCount) {
    return new DiskIdentity(
        diskId,
        serverId,
        runs,
        distrustReason,
        generation,
        nextMembers,
        nextRetiredIds,
        nextCreatedCount);
  }
}
