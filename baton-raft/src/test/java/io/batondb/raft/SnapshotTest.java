package io.batondb.raft;

import static io.batondb.raft.ScriptedNode.THREE_VOTERS;
import static io.batondb.raft.ScriptedNode.createAppend;
import static io.batondb.raft.ScriptedNode.createFollower;
import static io.batondb.raft.ScriptedNode.createLeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotTest {
  /** Returns a leader that has committed index 3, while member 3 has only index 1. */
  private static ScriptedNode createLeaderWithLaggingFollower() {
    var node = createLeader(THREE_VOTERS);
    node.raft.reportUnreachable(3);
    node.proposeEntries(2);
    node.syncDisk();
    node.acknowledgeAppends();
    return node;
  }

  @Test
  void laggingFollowerLimitsTheAnnouncedCompactableIndex() {
    var node = createLeaderWithLaggingFollower();
    assertThat(node.raft.getCompactableIndex()).isZero();
    node.raft.setRetentionLimit(3);
    assertThat(node.raft.getCompactableIndex()).isEqualTo(1);

    node.runTicks(2);
    assertThat(node.takeAppendsTo(2).getLast().compactableIndex()).isEqualTo(1);
  }

  @Test
  void uncommittedEntriesCannotBeCompacted() {
    var node = createFollower(1, 1);
    assertThatThrownBy(() -> node.raft.compactLog(2))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("commitIndex=0");
  }

  @Test
  void memberBelowTheBaseGetsOnlyHeartbeatsUntilItHasASnapshot() {
    var node = createLeaderWithLaggingFollower();
    node.raft.compactLog(2);
    node.runTicks(2);
    node.reject(3, node.takeOnlyAppendTo(3), new LogPoint(1, 1));
    assertThat(node.takeMessages()).isEmpty();
    assertThat(node.raft.getMembersNeedingSnapshot()).containsExactly(3L);
    node.runTicks(2);
    node.acknowledge(3, node.takeOnlyAppendTo(3));
    assertThat(node.raft.getMembersNeedingSnapshot()).isEmpty();
    assertThat(node.takeOnlyAppendTo(3).entries()).extracting(LogEntry::index).containsExactly(3L);
  }

  @Test
  void leaderContinuesAfterASnapshotBeyondItsBase() {
    var node = createLeaderWithLaggingFollower();
    node.raft.compactLog(2);
    node.runTicks(2);
    node.reject(3, node.takeOnlyAppendTo(3), new LogPoint(3, 1));
    node.acknowledgeAppends();
    assertThat(node.raft.getMatchIndex(3)).isEqualTo(3);
  }

  @Test
  void snapshotReplacesAConflictingLogDurably() {
    var node = createFollower(1, 1, 1, 1);
    var durableIndexes = new ArrayList<Long>();
    node.raft.restoreSnapshot(
        new LogPoint(3, 2),
        THREE_VOTERS.withLearner(4),
        () -> durableIndexes.add(node.raft.getDurableIndex()));
    node.syncDisk();
    node.restart();
    assertThat(durableIndexes).containsExactly(3L);
    assertThat(
            List.of(node.raft.getBaseIndex(), node.raft.getCommitIndex(), node.raft.getLastIndex()))
        .containsOnly(3L);
    assertThat(node.raft.getTerm()).isEqualTo(2);
    assertThat(node.raft.getMembership()).isEqualTo(THREE_VOTERS.withLearner(4));
  }

  @Test
  void followerStillRefusesVotesAfterASnapshot() {
    var node = createFollower(1);
    node.raft.restoreSnapshot(new LogPoint(5, 1), THREE_VOTERS, () -> {});
    node.receive(3, new VoteRequest(2, VoteKind.PRE_VOTE, new LogPoint(5, 1)));
    assertThat(node.takeMessagesTo(3)).containsExactly(new VoteResponse(1, true, false));
  }

  @Test
  void lateSnapshotsKeepAcknowledgedEntries() {
    var node = createFollower(1, 1, 1, 1);
    node.raft.restoreSnapshot(new LogPoint(2, 1), THREE_VOTERS, () -> {});
    node.raft.restoreSnapshot(new LogPoint(1, 1), THREE_VOTERS, () -> {});
    assertThat(node.raft.getLastIndex()).isEqualTo(4);
    node.syncDisk();
    node.restart();
    assertThat(node.raft.getBaseIndex()).isEqualTo(2);
    assertThat(node.raft.getLastIndex()).isEqualTo(4);
  }

  @Test
  void snapshotIsNotAcknowledgedToALeaderWhoseLogMayContradictIt() {
    var node = createFollower(1);
    node.raft.restoreSnapshot(new LogPoint(5, 1), THREE_VOTERS, () -> {});
    node.syncDisk();
    node.receive(3, createAppend(2, new LogPoint(1, 1), 0, 2, 2));
    node.syncDisk();
    assertThat(node.takeMessagesTo(3))
        .containsExactly(new AppendRejected(2, 1, new LogPoint(5, 1)));
  }

  @Test
  void readOfCompactedEntriesIsEmpty() {
    var node = createLeaderWithLaggingFollower();
    node.raft.compactLog(2);
    var sizes = new ArrayList<Integer>();
    node.raft.readEntries(2, 3, 1000, entries -> sizes.add(entries.size()));
    node.raft.readEntries(3, 3, 1000, entries -> sizes.add(entries.size()));
    assertThat(sizes).containsExactly(0, 1);
  }
}
