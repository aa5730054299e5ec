package io.batondb.raft;

import static io.batondb.raft.ScriptedNode.THREE_VOTERS;
import static io.batondb.raft.ScriptedNode.createAppend;
import static io.batondb.raft.ScriptedNode.createFollower;
import static io.batondb.raft.ScriptedNode.createLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import org.junit.jupiter.api.Test;

final class IncarnationTest {
  private static final long FIRST_TERM = Incarnations.getFirstTerm(1);

  @Test
  void founderDiscardsItsSuffixAndCommitsAloneAlsoAfterARestart() {
    var node = createFollower(1, 1, 1);
    node.raft.foundGroup(1, 2, new byte[] {1});
    node.flush();
    node.syncDisk();
    node.restart();
    node.raft.campaign();
    node.flush();
    node.syncDisk();
    node.syncDisk();

    assertThat(node.raft.getMembership().voters()).containsExactly(1L);
    assertThat(node.raft.getLogPoint(2).term()).isEqualTo(1);
    assertThat(node.raft.getLogPoint(3).term()).isEqualTo(FIRST_TERM);
    assertThat(node.raft.getCommitIndex()).isEqualTo(5);
  }

  @Test
  void founderKeepsCommittedEntriesBeyondLastIndex() {
    var node = createFollower(1, 1, 1);
    node.receive(2, createAppend(1, new LogPoint(3, 1), 3));
    node.raft.foundGroup(1, 1, null);
    assertThat(node.raft.getLogPoint(3).term()).isEqualTo(1);
  }

  @Test
  void leaderThatHasLeftNeitherRespondsNorCampaigns() {
    var node = createLeader(THREE_VOTERS);
    node.raft.leaveGroup();
    node.receive(2, new VoteRequest(2, VoteKind.TRANSFER, new LogPoint(9, 1)));
    node.runTicks(100);
    node.syncDisk();
    assertThat(node.raft.isLeader()).isFalse();
    assertThat(node.takeMessages()).isEmpty();
  }

  @Test
  void messagesOfAnotherIncarnationAreIgnoredInBothDirections() {
    var oldMember = createFollower(1);
    oldMember.receive(3, createAppend(FIRST_TERM, new LogPoint(1, 1), 0));
    assertThat(oldMember.raft.getTerm()).isEqualTo(1);

    var newMember = new ScriptedNode(Membership.EMPTY);
    newMember.raft.enterIncarnation(1);
    newMember.receive(2, createAppend(7, LogPoint.ORIGIN, 0, 7));
    newMember.syncDisk();
    assertThat(newMember.takeMessages()).isEmpty();
  }

  @Test
  void onlyAnEmptyLogEntersAnIncarnation() {
    assertThatThrownBy(() -> createFollower(1).raft.enterIncarnation(1))
        .hasMessageContaining("lastIndex=1");
  }
}
