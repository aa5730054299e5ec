package io.batondb.core.partition.admission;

import static io.batondb.core.node.ServerFixture.PEER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.StandbyWait;
import io.batondb.core.node.ServerFixture;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.shard.PeerRaftHost;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A real log with one Raft member, which leads and has activated epoch 1. */
abstract class LeaderTestBase {
  final ServerFixture server = new ServerFixture();
  final ShardContext context = server.shardContext;
  final RaftNode raft =
      new RaftNode(
          0,
          1,
          new Membership(List.of(1L), List.of()),
          context.settings().raft(),
          context.logStore(),
          new PeerRaftHost(
              context,
              0,
              () -> 1,
              () -> StandbyWait.NONE,
              () -> false,
              () -> server.scheduler.execute(this::flushLog)));
  final AppliedLog log =
      new AppliedLog(
          0,
          raft,
          context,
          new AppliedLog.Listener() {
            @Override
            public void onCheckpoint(long position) {}

            @Override
            public void onApplied() {}
          });
  StreamTail tail;

  @BeforeEach
  void activatePartition() {
    server.renewLease();
    synchronizeClock();
    raft.campaign();
    server.scheduler.runTasks();
    tail = new StreamTail(raft, log, context);
    assertThat(tail.appendControl(StreamRecord.Type.ACTIVATE, 1)).isTrue();
    applyTail();
  }

  private void flushLog() {
    raft.flush();
    log.applyCommitted();
  }

  void applyTail() {
    tail.seal();
    server.scheduler.runTasks();
    assertThat(log.getHead().position()).isEqualTo(tail.getPosition());
  }

  void synchronizeClock() {
    server.receiveHeartbeats(PEER_IDS);
    server.context.clock().update(() -> 0);
  }
}
