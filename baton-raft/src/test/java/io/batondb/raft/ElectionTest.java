package io.batondb.raft;

import static io.batondb.raft.ScriptedNode.THREE_VOTERS;
import static io.batondb.raft.ScriptedNode.createAppend;
import static io.batondb.raft.ScriptedNode.createFollower;
import static io.batondb.raft.ScriptedNode.createLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.RaftMessage.TimeoutNow;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ElectionTest {
  private static final LogPoint FIRST_POINT = new LogPoint(1, 1);

  @Test
  void isolatedNodeRepeatsPreVotesWithoutRaisingItsTerm() {
    var node = createFollower(1);
    node.runTicks(100);
    assertThat(node.takeMessagesTo(2))
        .hasSizeGreaterThan(20)
        .containsOnly(new VoteRequest(2, VoteKind.PRE_VOTE, FIRST_POINT));
    assertThat(node.raft.getTerm()).isEqualTo(1);
    assertThat(node.raft.getLeaderId()).isZero();
  }

  @Test
  void followerRefusesVotesUntilItsLeaderIsSilent() {
    var node = createFollower(1);
    node.receive(3, new VoteRequest(2, VoteKind.PRE_VOTE, FIRST_POINT));
    node.receive(3, new VoteRequest(2, VoteKind.VOTE, FIRST_POINT));
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new VoteResponse(1, true, false), new VoteResponse(1, false, false));
    node.runTicks(10);
    node.receive(3, new VoteRequest(2, VoteKind.PRE_VOTE, FIRST_POINT));
    assertThat(node.takeMessagesTo(3)).contains(new VoteResponse(2, true, true));
    assertThat(node.raft.getTerm()).isEqualTo(1);
  }

  @Test
  void nomineeCampaignsOnlyWithARecentQuorumThatIncludesItself() {
    var node = createFollower(1);
    node.receive(3, new VoteResponse(2, true, true));
    node.runTicks(3);
    node.raft.nominateSuccessor(1);
    assertThat(node.raft.getLeaderId()).isEqualTo(2);

    node.receive(3, new VoteResponse(2, true, true));
    node.syncDisk();
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new VoteRequest(2, VoteKind.TRANSFER, FIRST_POINT));
  }

  @Test
  void nominatorCampaignsAtOnceIfItsNomineeHasAShorterLog() {
    var node = createFollower(1);
    node.raft.nominateSuccessor(3);
    assertThat(node.takeMessagesTo(3)).containsExactly(new VoteResponse(2, true, true));
    assertThat(node.raft.getLeaderId()).isEqualTo(2);

    node.receive(3, new VoteRequest(2, VoteKind.TRANSFER, LogPoint.ORIGIN));
    node.syncDisk();
    assertThat(node.takeMessagesTo(3))
        .containsExactly(
            new VoteResponse(2, false, false), new VoteRequest(3, VoteKind.TRANSFER, FIRST_POINT));
  }

  @Test
  void voteIsSentOnlyWhenDurableAndSurvivesRestart() {
    var node = new ScriptedNode(THREE_VOTERS);
    node.receive(2, new VoteRequest(1, VoteKind.VOTE, LogPoint.ORIGIN));
    node.receive(2, new VoteRequest(1, VoteKind.VOTE, LogPoint.ORIGIN));
    assertThat(node.takeMessages()).isEmpty();
    node.syncDisk();
    assertThat(node.takeMessagesTo(2)).containsExactly(new VoteResponse(1, false, true));
    node.restart();
    node.receive(3, new VoteRequest(1, VoteKind.VOTE, LogPoint.ORIGIN));
    assertThat(node.takeMessagesTo(3)).containsExactly(new VoteResponse(1, false, false));
  }

  @Test
  void candidateRequestsVotesOnlyWhenItsOwnVoteIsDurable() {
    var node = new ScriptedNode(THREE_VOTERS);
    node.raft.campaign();
    node.flush();
    node.takeMessages();
    node.receive(2, new VoteResponse(1, true, true));
    assertThat(node.takeMessages()).isEmpty();
    node.syncDisk();
    assertThat(node.takeMessagesTo(2))
        .containsExactly(new VoteRequest(1, VoteKind.VOTE, LogPoint.ORIGIN));
  }

  @Test
  void latePreVoteAndNonVoterDoNotCountAsVotes() {
    var node = new ScriptedNode(THREE_VOTERS.withLearner(4));
    node.raft.campaign();
    node.receive(2, new VoteResponse(1, true, true));
    node.syncDisk();
    node.receive(3, new VoteResponse(1, true, true));
    node.receive(4, new VoteResponse(1, false, true));
    assertThat(node.raft.isLeader()).isFalse();
  }

  @Test
  void simultaneousPreCandidatesDoNotSplitTheVote() {
    for (int seed = 0; seed < 50; seed++) {
      var group = new SimulatedGroup(seed, 3);
      group.getMember(3).crash();
      for (SimulatedMember member : group.members) {
        member.execute(() -> member.getRaft().campaign());
      }
      group.runFor(100);
      assertThat(group.getLeaders()).as("leaders with seed=%d", seed).hasSize(1);
    }
  }

  /**
   * The members up to {@code slowCount} have slow disks, and those above {@code liveCount} crash.
   */
  @ParameterizedTest(name = "voterCount={0}, liveCount={1}, slowCount={2}")
  @CsvSource({"1,1,1", "3,2,1", "3,2,2", "3,3,2", "3,3,3", "5,3,1", "5,3,3", "5,4,2", "5,5,5"})
  void electionEndsAlthoughItsSyncsExceedTheTimeout(int voterCount, int liveCount, int slowCount) {
    for (int syncMillis : List.of(600, voterCount < 5 ? 5000 : 1000)) {
      for (int seed = 0; seed < 20; seed++) {
        verifyElection(seed, voterCount, liveCount, slowCount, syncMillis, 30L * syncMillis);
      }
    }
  }

  /** A group has four voters during a move. */
  @Test
  void fourVotersWithSlowDisksDoNotSplitTheVoteRepeatedly() {
    for (int seed = 0; seed < 200; seed++) {
      verifyElection(seed, 4, 4, 4, 2500, 30_000);
    }
  }

  private static void verifyElection(
      int seed, int voterCount, int liveCount, int slowCount, int syncMillis, long timeoutMillis) {
    var group = new SimulatedGroup(seed, voterCount);
    group.runFor(3000);
    SimulatedMember oldLeader = group.getLeaders().getFirst();
    long oldCommitIndex = oldLeader.getRaft().getCommitIndex();
    oldLeader.crash();
    oldLeader.recover();
    group.members.subList(liveCount, voterCount).forEach(SimulatedMember::crash);
    group.members.subList(0, slowCount).forEach(member -> member.extraDiskMillis = syncMillis);

    group.runUntil(
        "a commit with syncMillis=%d and seed=%d".formatted(syncMillis, seed),
        timeoutMillis,
        () ->
            group.getLeaders().stream()
                .anyMatch(leader -> leader.getRaft().getCommitIndex() > oldCommitIndex));
  }

  @Test
  void voteThatArrivesAfterTheTimeoutElectsTheCandidate() {
    var node = createFollower(1);
    node.receive(2, new TimeoutNow(1));
    node.syncDisk();
    node.runTicks(20);
    node.takeMessages();
    node.runTicks(100);
    // A repeated vote request would keep the voters from starting their own election.
    assertThat(node.takeMessagesTo(3))
        .containsOnly(new VoteRequest(3, VoteKind.PRE_VOTE, FIRST_POINT));

    node.receive(3, new VoteResponse(2, false, true));

    assertThat(node.raft.isLeader()).isTrue();
    assertThat(node.raft.getTerm()).isEqualTo(2);
  }

  @Test
  void lateVoteDoesNotCountInALaterTerm() {
    var node = createFollower(1);
    node.receive(2, new TimeoutNow(1));
    node.syncDisk();
    node.runTicks(20);
    node.receive(2, new VoteResponse(3, true, false));
    node.syncDisk();
    node.runTicks(20);

    node.receive(3, new VoteResponse(2, false, true));

    assertThat(node.raft.isLeader()).isFalse();
  }

  @Test
  void candidateWithOlderLogIsRefused() {
    var node = createFollower(1, 2);
    node.receive(3, new VoteRequest(3, VoteKind.TRANSFER, new LogPoint(5, 1)));
    node.receive(3, new VoteRequest(4, VoteKind.TRANSFER, new LogPoint(1, 2)));
    node.syncDisk();
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new VoteResponse(3, false, false), new VoteResponse(4, false, false));
  }

  @Test
  void pausedFollowerReadsQueuedMessagesBeforeItCampaigns() {
    var node = createFollower(1);
    node.tickAfter(Duration.ofSeconds(30));
    node.tickAfter(Duration.ZERO);
    assertThat(node.takeMessages()).isEmpty();
    node.receive(2, createAppend(1, FIRST_POINT, 1));
    node.runTicks(9);
    assertThat(node.takeMessagesTo(3)).isEmpty();
    assertThat(node.raft.getLeaderId()).isEqualTo(2);
  }

  @Test
  void followerWhoseTicksAreAlwaysLateStillCampaigns() {
    var node = createFollower(1);
    node.tickAfter(Duration.ofSeconds(1));
    node.tickAfter(Duration.ofSeconds(1));
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new VoteRequest(2, VoteKind.PRE_VOTE, FIRST_POINT));
  }

  @Test
  void pausedLeaderReportsNoQuorumButWaitsForResponses() {
    var node = createLeader(THREE_VOTERS);
    node.tickAfter(Duration.ofSeconds(30));
    assertThat(node.raft.hasRecentQuorum()).isFalse();
    node.acknowledgeAppends();
    node.runTicks(10);
    assertThat(node.raft.hasRecentQuorum()).isTrue();
  }

  @Test
  void leaderWithoutQuorumStepsDown() {
    var node = createLeader(THREE_VOTERS);
    node.runTicks(17);
    assertThat(node.raft.isLeader()).isTrue();
    node.runTicks(1);
    assertThat(node.raft.isLeader()).isFalse();
    assertThatThrownBy(() -> node.proposeEntries(1)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void singleVoterLeadsAndCommitsOnlyWhatIsDurable() {
    var node = new ScriptedNode(new Membership(List.of(1L), List.of()));
    node.raft.campaign();
    node.flush();
    assertThat(node.raft.isLeader()).isFalse();
    node.syncDisk();
    node.proposeEntries(1);
    assertThat(node.raft.getCommitIndex()).isZero();
    node.syncDisk();
    node.runTicks(100);
    assertThat(node.raft.getCommitIndex()).isEqualTo(2);
    assertThat(node.raft.hasRecentQuorum()).isTrue();
  }

  @Test
  void secondLeaderOfATermViolatesAnInvariant() {
    var node = createFollower(1);
    assertThatThrownBy(() -> node.receive(3, createAppend(1, FIRST_POINT, 0)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("two leaders");
  }

  @Test
  void transferWaitsUntilTheTargetHasTheWholeLog() {
    var node = createLeader(THREE_VOTERS);
    node.proposeEntries(1);
    node.raft.transferLeadership(2);
    node.flush();
    assertThat(node.raft.canPropose()).isFalse();
    node.acknowledge(2, node.takeOnlyAppendTo(2));
    assertThat(node.takeMessagesTo(2)).containsExactly(new TimeoutNow(1));
  }

  @Test
  void transferIsAbortedAfterAnElectionTimeout() {
    var node = createLeader(THREE_VOTERS);
    node.raft.transferLeadership(2);
    node.runTicks(9);
    assertThat(node.raft.canPropose()).isFalse();
    node.runTicks(1);
    assertThat(node.raft.canPropose()).isTrue();
  }

  @Test
  void timeoutNowSkipsThePreVoteAndItsDuplicateIsIgnored() {
    var node = createFollower(1);
    node.receive(2, new TimeoutNow(1));
    node.receive(2, new TimeoutNow(1));
    node.syncDisk();
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new VoteRequest(2, VoteKind.TRANSFER, FIRST_POINT));
  }
}
