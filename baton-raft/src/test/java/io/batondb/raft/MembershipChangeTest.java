package io.batondb.raft;

import static io.batondb.raft.ScriptedNode.THREE_VOTERS;
import static io.batondb.raft.ScriptedNode.createAppend;
import static io.batondb.raft.ScriptedNode.createFollower;
import static io.batondb.raft.ScriptedNode.createLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRequest;
import io.batondb.raft.RaftMessage.TimeoutNow;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MembershipChangeTest {
  @Test
  void changeNeedsACommitInTheTermAndNoPendingChange() {
    var node = createFollower(1);
    node.winElection();
    assertThat(node.raft.changeMembership(THREE_VOTERS.withLearner(4))).isFalse();
    node.acknowledgeAppends();
    assertThat(node.raft.changeMembership(THREE_VOTERS.withLearner(4))).isTrue();
    assertThat(node.raft.changeMembership(THREE_VOTERS.withVoter(4))).isFalse();
    node.flush();
    node.acknowledgeAppends();
    assertThat(node.raft.changeMembership(THREE_VOTERS.withVoter(4))).isTrue();
  }

  @Test
  void changeOfTwoVotersIsRefused() {
    var node = createLeader(THREE_VOTERS);
    assertThatThrownBy(() -> node.raft.changeMembership(THREE_VOTERS.withoutMember(3).withVoter(4)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("at most one voter");
  }

  @Test
  void duplicateAndNonPositiveIdsAreRefused() {
    assertThatThrownBy(() -> new Membership(List.of(1L), List.of(1L)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> THREE_VOTERS.withLearner(0))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void addedVoterEnlargesTheQuorumOfItsOwnEntry() {
    var node = createLeader(THREE_VOTERS);
    node.raft.changeMembership(THREE_VOTERS.withVoter(4));
    node.flush();
    node.syncDisk();
    node.acknowledge(2, node.takeOnlyAppendTo(2));
    assertThat(node.raft.hasPendingMembershipChange()).isTrue();
    node.receive(4, new AppendAccepted(1, 5, 2));
    assertThat(node.raft.hasPendingMembershipChange()).isFalse();
  }

  @Test
  void singleVoterKeepsLeadingWhileItsNewVoterHasNotResponded() {
    var node = createLeader(new Membership(List.of(1L), List.of()));
    node.runTicks(100);
    node.raft.changeMembership(node.raft.getMembership().withVoter(2));
    node.runTicks(10);
    assertThat(node.raft.isLeader()).isTrue();
  }

  @Test
  void removedLeaderDoesNotCountItselfAndNamesItsSuccessor() {
    var node = createLeader(THREE_VOTERS);
    node.raft.changeMembership(THREE_VOTERS.withoutMember(1));
    node.flush();
    node.syncDisk();
    node.acknowledge(2, node.takeOnlyAppendTo(2));
    assertThat(node.raft.isLeader()).isTrue();
    node.receive(3, new AppendAccepted(1, 4, 2));
    assertThat(node.raft.isLeader()).isFalse();
    assertThat(node.takeMessagesTo(2)).contains(new TimeoutNow(1));
    node.runTicks(100);
    assertThat(node.takeMessages()).isEmpty();
  }

  @Test
  void leaderWithTheOnlyCopyOfItsRemovalCampaignsAgain() {
    var node = createLeader(new Membership(List.of(1L, 2L), List.of()));
    node.raft.changeMembership(node.raft.getMembership().withoutMember(1));
    node.flush();
    node.syncDisk();
    node.restart();
    node.winElection();
    assertThat(node.raft.getTerm()).isEqualTo(2);
  }

  @Test
  void newMemberLearnsTheInitialMembershipAndNeverCampaigns() {
    var leader = new ScriptedNode(THREE_VOTERS.withVoter(4).withoutMember(3));
    leader.winElection();
    var initialVoters = new Membership(List.of(2L, 3L), List.of());
    var member = new ScriptedNode(Membership.EMPTY);
    member.raft.campaign();
    member.runTicks(100);
    assertThat(member.takeMessages()).isEmpty();
    assertThat(leader.takeOnlyAppendTo(2).entries().getFirst().payload())
        .isEqualTo(leader.raft.getMembership().encode());
    member.receive(2, createMembershipAppend(LogPoint.ORIGIN, initialVoters));
    member.receive(2, createMembershipAppend(new LogPoint(1, 1), initialVoters.withLearner(1)));
    member.syncDisk();
    member.restart();
    member.runTicks(100);
    assertThat(member.raft.getMembershipAt(1)).isEqualTo(initialVoters);
    assertThat(member.takeMessages()).isEmpty();
  }

  @Test
  void overwrittenChangeIsRevertedDurably() {
    var node = createFollower(1);
    node.receive(2, createMembershipAppend(new LogPoint(1, 1), THREE_VOTERS.withVoter(4)));
    assertThat(node.raft.getMembership()).isEqualTo(THREE_VOTERS.withVoter(4));
    node.receive(3, createAppend(2, new LogPoint(1, 1), 0, 2));
    node.syncDisk();
    node.restart();
    assertThat(node.raft.getMembership()).isEqualTo(THREE_VOTERS);
  }

  @Test
  void memberThatDoesNotKnowOfItsPromotionVotes() {
    var node = new ScriptedNode(Membership.EMPTY);
    node.receive(2, new VoteRequest(5, VoteKind.VOTE, new LogPoint(9, 4)));
    node.syncDisk();
    assertThat(node.takeMessagesTo(2)).containsExactly(new VoteResponse(5, false, true));
  }

  private static AppendRequest createMembershipAppend(LogPoint previous, Membership membership) {
    var entry =
        new LogEntry(previous.index() + 1, 1, LogEntry.Type.MEMBERSHIP, membership.encode());
    return new AppendRequest(1, 1, previous, 0, 0, false, List.of(entry));
  }

  @Test
  void twoServersElectAndCommitWithoutAServerThatHasTwoOfFourVoters() {
    var node = new ScriptedNode(THREE_VOTERS.withVoter(103));
    campaignWithVoteOf(node, 2);
    assertThat(node.raft.isLeader()).isTrue();
    AppendRequest append = node.takeOnlyAppendTo(2);
    node.syncDisk();
    node.acknowledge(103, append);
    assertThat(node.raft.getCommitIndex()).isZero();
    node.acknowledge(2, append);

    node.takeMessages();
    node.proposeEntries(1);
    node.acknowledge(2, node.takeOnlyAppendTo(2));
    assertThat(node.raft.getCommitIndex()).isEqualTo(1);
    node.syncDisk();
    assertThat(node.raft.getCommitIndex()).isEqualTo(2);
  }

  /** Members 2 and 3 may have elected a leader of this term under the previous membership. */
  @Test
  void oneOfAServersTwoVotersElectsNoLeader() {
    var node = new ScriptedNode(THREE_VOTERS.withVoter(103));
    campaignWithVoteOf(node, 103);
    assertThat(node.raft.isLeader()).isFalse();
  }

  private static void campaignWithVoteOf(ScriptedNode node, long voterId) {
    node.raft.campaign();
    node.flush();
    node.receive(voterId, new VoteResponse(1, true, true));
    node.syncDisk();
    node.takeMessages();
    node.receive(voterId, new VoteResponse(1, false, true));
  }
}
