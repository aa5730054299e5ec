package io.batondb.core.partition.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.node.ServerFixture;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftMessage;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower of member 2, which has just applied two entries and has deferred the third. */
class ApplyPacerTest implements AppliedLog.Listener {
  private final ServerFixture server = new ServerFixture();
  private final ShardContext context = server.shardContext;
  private final Membership membership = new Membership(List.of(1L, 2L, 3L), List.of());
  private final PeerRaftHost host =
      new PeerRaftHost(context, 0, () -> 1, () -> StandbyWait.NONE, () -> false, () -> {});
  private final RaftNode raft =
      new RaftNode(0, 1, membership, context.settings().raft(), context.logStore(), host);
  private final AppliedLog log = new AppliedLog(0, raft, context, this);
  private final ApplyPacer pacer = new ApplyPacer(server.scheduler, raft, log);
  private int applyCount;

  @Override
  public void onCheckpoint(long position) {}

  @Override
  public void onApplied() {
    applyCount++;
  }

  @BeforeEach
  void deferThirdEntry() {
    commitEntry(0);
    commitEntry(0);
    commitEntry(0);
    assertThat(log.getAppliedIndex()).isEqualTo(2);
    applyCount = 0;
  }

  private void commitEntry(int payloadBytes) {
    LogPoint previous = raft.getLogPoint(raft.getLastIndex());
    long index = previous.index() + 1;
    var entry = new LogEntry(index, 1, LogEntry.Type.NO_OP, new byte[payloadBytes]);
    raft.receive(
        2, new RaftMessage.AppendRequest(1, index, previous, index, 0, false, List.of(entry)));
    runPacer();
  }

  private void runPacer() {
    pacer.applyIfDue();
    server.scheduler.runTasks();
  }

  private void assertAppliedInOneBatch() {
    assertThat(log.getAppliedIndex()).isEqualTo(raft.getCommitIndex());
    assertThat(applyCount).isEqualTo(1);
  }

  @Test
  void appliesAfterTheInterval() {
    commitEntry(100);
    server.scheduler.advanceTime(Duration.ofMillis(50));
    runPacer();
    assertAppliedInOneBatch();
  }

  @Test
  void appliesAtTheByteLimit() {
    commitEntry(32 << 10);
    commitEntry(32 << 10);
    assertAppliedInOneBatch();
  }

  @Test
  void appliesAtTheEntryLimit() {
    for (int count = 1; count < 64; count++) {
      commitEntry(0);
    }
    assertAppliedInOneBatch();
  }

  @Test
  void appliesWhenAnElectionBegins() {
    raft.campaign();
    runPacer();
    assertAppliedInOneBatch();
  }
}
