package io.batondb.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.raft.RaftMessage.TimeoutNow;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load, then progress without faults. {@code -Draft.seedCount} and {@code
 * -Draft.firstSeed} select the seeds.
 */
final class RandomizedRaftTest {
  private static final int STEP_COUNT = 2000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 20_000;

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 300));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void groupIsSafeUnderFaultsAndRecoversAfterThem(long seed) {
    runGroup(new SimulatedGroup(seed, 1 + (int) (seed % 5)), false);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void damagedLastBatchLosesNoCommittedEntryAndNoVote(long seed) {
    runGroup(new SimulatedGroup(seed, 3 + (int) (seed % 3)), true);
  }

  /** One disk at a time is damaged, so every committed entry keeps a copy. */
  private static void damageLastBatch(SimulatedGroup group) {
    if (group.members.stream().noneMatch(SimulatedMember::isUncertain)) {
      SimulatedMember member = drawMember(group);
      interruptMember(group, member, member::crashWithDamagedBatch);
    }
  }

  private static void runGroup(SimulatedGroup group, boolean damaging) {
    int faultPercent = group.drawElement(List.of(1, 3, 10));
    int membershipChangePercent = group.drawElement(List.of(0, 1, 10));
    int compactionPercent = group.drawElement(List.of(0, 2, 20));
    for (int step = 0; step < STEP_COUNT; step++) {
      if (group.drawChance(faultPercent)) {
        injectFault(group);
      }
      if (damaging && group.drawChance(faultPercent)) {
        damageLastBatch(group);
      }
      for (SimulatedMember leader : group.getLeaders()) {
        leader.execute(() -> runWorkload(group, leader, membershipChangePercent, damaging ? 3 : 1));
      }
      if (group.drawChance(compactionPercent)) {
        SimulatedMember member = drawMember(group);
        member.execute(() -> runMaintenance(group, member));
      }
      group.runFor(group.random.nextInt(30));
    }
    endFaults(group);
    SimulatedMember leader = waitForConvergence(group);
    int readCount = group.checker.getConfirmedReadCount();
    long term = leader.getRaft().getTerm();
    leader.execute(leader::requestRead);
    group.runFor(3000);
    assertThat(group.checker.getConfirmedReadCount()).isGreaterThan(readCount);
    assertThat(group.members)
        .allMatch(member -> member.getPendingReadCount() == 0, "has answered every read");
    assertThat(group.getLeaders()).containsExactly(leader);
    assertThat(leader.getRaft().getTerm()).as("term without faults").isEqualTo(term);
  }

  private static void runWorkload(
      SimulatedGroup group,
      SimulatedMember leader,
      int membershipChangePercent,
      int minVoterCount) {
    RaftNode raft = leader.getRaft();
    while (raft.canPropose() && group.drawChance(35)) {
      var payload = new byte[group.random.nextInt(1, 32)];
      group.random.nextBytes(payload);
      raft.propose(payload);
    }
    while (group.drawChance(30)) {
      leader.requestRead();
    }
    if (group.drawChance(membershipChangePercent)) {
      changeMembership(group, raft, minVoterCount);
    }
    if (group.drawChance(5)) {
      sendSnapshots(group, leader, group.drawChance(10) ? 3000 : 50);
    }
  }

  private static void changeMembership(SimulatedGroup group, RaftNode raft, int minVoterCount) {
    long memberId = group.drawElement(group.members).id;
    Membership current = raft.getMembership();
    Membership next =
        group.drawElement(
            List.of(
                current.withVoter(memberId),
                current.withLearner(memberId),
                current.withoutMember(memberId)));
    if (next.voters().size() >= minVoterCount) {
      raft.changeMembership(next);
    }
  }

  /** Snapshots ignore partitions, so that they also reach members that follow a deposed leader. */
  private static void sendSnapshots(
      SimulatedGroup group, SimulatedMember leader, int maxDelayMillis) {
    for (long memberId : leader.getRaft().getMembersNeedingSnapshot()) {
      SimulatedMember receiver = group.getMember(memberId);
      SimulatedMember.Snapshot snapshot = leader.createSnapshot();
      group.schedule(
          group.random.nextInt(maxDelayMillis),
          () -> receiver.execute(() -> receiver.installSnapshot(snapshot)));
    }
  }

  private static void runMaintenance(SimulatedGroup group, SimulatedMember member) {
    RaftNode raft = member.getRaft();
    switch (group.random.nextInt(5)) {
      case 0 -> raft.evictCache(raft.getLastIndex() - group.random.nextInt(5));
      case 1 -> raft.setRetentionLimit(member.getAppliedIndex());
      case 2 ->
          member.compactLog(
              Math.min(
                  raft.getDurableIndex(), member.getAppliedIndex() - group.random.nextInt(10)));
      default -> member.compactLog();
    }
  }

  /** Prefers leaders. */
  private static SimulatedMember drawMember(SimulatedGroup group) {
    List<SimulatedMember> leaders = group.getLeaders();
    return group.drawElement(!leaders.isEmpty() && group.drawChance(50) ? leaders : group.members);
  }

  private static void injectFault(SimulatedGroup group) {
    SimulatedMember member = drawMember(group);
    long otherId = group.drawElement(group.members).id;
    switch (group.random.nextInt(12)) {
      case 0, 1 -> interruptMember(group, member, member::crash);
      case 2 -> interruptMember(group, member, member::pause);
      case 3 ->
          blockLinks(
              group,
              link -> (link.fromMemberId() == member.id) != (link.toMemberId() == member.id));
      case 4 ->
          blockLinks(
              group,
              link ->
                  link.fromMemberId() == member.id
                      ? link.toMemberId() != otherId
                      : group.drawChance(20));
      case 5 -> {
        List<Long> side =
            group.members.stream()
                .map(other -> other.id)
                .filter(_ -> group.drawChance(50))
                .toList();
        blockLinks(
            group, link -> side.contains(link.fromMemberId()) != side.contains(link.toMemberId()));
      }
      case 6 -> group.conditions = drawConditions(group);
      case 7, 8 -> member.execute(() -> member.getRaft().transferLeadership(otherId));
      case 9 -> forceElection(group.getMember(otherId));
      case 10 ->
          group.members.forEach(
              voter -> voter.execute(() -> voter.getRaft().nominateSuccessor(otherId)));
      default -> member.execute(() -> member.getRaft().campaign());
    }
  }

  /** Bypasses the pre-vote and leader stickiness, on which safety must not depend. */
  private static void forceElection(SimulatedMember member) {
    member.execute(
        () -> member.getRaft().receive(member.id, new TimeoutNow(member.getRaft().getTerm())));
  }

  private static void interruptMember(
      SimulatedGroup group, SimulatedMember member, Runnable interruption) {
    interruption.run();
    group.schedule(group.random.nextInt(group.drawChance(50) ? 50 : 2000), member::recover);
  }

  private static void blockLinks(SimulatedGroup group, Predicate<SimulatedGroup.Link> shouldBlock) {
    List<SimulatedGroup.Link> links =
        group.members.stream()
            .flatMap(
                from -> group.members.stream().map(to -> new SimulatedGroup.Link(from.id, to.id)))
            .filter(shouldBlock)
            .toList();
    group.blockedLinks.addAll(links);
    group.schedule(group.random.nextInt(2500), () -> links.forEach(group.blockedLinks::remove));
  }

  private static SimulatedGroup.Conditions drawConditions(SimulatedGroup group) {
    List<Integer> percentages = List.of(0, 0, 3, 20);
    return new SimulatedGroup.Conditions(
        group.drawElement(percentages),
        group.drawElement(percentages),
        group.drawElement(percentages),
        group.drawElement(List.of(1, 5, 30)),
        group.drawElement(List.of(2, 30, 300)));
  }

  private static void endFaults(SimulatedGroup group) {
    group.conditions = SimulatedGroup.Conditions.HEALTHY;
    group.blockedLinks.clear();
    group.members.forEach(SimulatedMember::recover);
    sendSnapshotsPeriodically(group);
    // Delayed messages, such as a TimeoutNow, arrive within this time.
    group.runFor(3500);
  }

  private static void sendSnapshotsPeriodically(SimulatedGroup group) {
    group.getLeaders().forEach(leader -> sendSnapshots(group, leader, 50));
    group.schedule(200, () -> sendSnapshotsPeriodically(group));
  }

  /** Returns the leader once every member has applied its whole log, including a new entry. */
  private static SimulatedMember waitForConvergence(SimulatedGroup group) {
    group.runUntil(
        "a leader can propose",
        RECOVERY_TIMEOUT_MILLIS,
        () -> group.getLeaders().size() == 1 && canProposeAsVoter(group.getLeaders().getFirst()));
    SimulatedMember leader = group.getLeaders().getFirst();
    RaftNode raft = leader.getRaft();
    leader.execute(() -> raft.propose(new byte[1]));
    group.runUntil(
        "all members converge",
        RECOVERY_TIMEOUT_MILLIS,
        () ->
            raft.getMembership().getMembers().stream()
                .allMatch(id ->
                    raft.isCaughtUp(id)
                        && group.getMember(id).getAppliedIndex() == raft.getLastIndex()));
    return leader;
  }

  private static boolean canProposeAsVoter(SimulatedMember leader) {
    return leader.getRaft().canPropose() && leader.getRaft().getMembership().isVoter(leader.id);
  }
}
