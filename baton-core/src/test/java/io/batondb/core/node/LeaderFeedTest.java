package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.LeaderUpdate.Leadership;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderFeedTest {
  private static final int SELF_ID = 1;
  private static final int OTHER_ID = 2;

  private final LeaderFeed feed = new LeaderFeed(new ManualScheduler());
  private final List<RecordingConnection> clients =
      Stream.generate(RecordingConnection::new).limit(1000).toList();
  private final RecordingConnection lastClient = clients.getLast();

  @BeforeEach
  void subscribeClients() {
    clients.forEach(feed::addSubscriber);
  }

  private LeaderUpdate publishLeader(int serverId, int partition, long term) {
    var update = new LeaderUpdate(serverId, List.of(new Leadership(partition, term)));
    feed.publishUpdate(update, SELF_ID);
    return update;
  }

  @Test
  void manyElectionsCauseOneBatchOfPushes() {
    for (int partition = 0; partition < 20; partition++) {
      publishLeader(SELF_ID, partition, 2);
    }

    assertThat(clients).flatMap(client -> client.messages).hasSize(PushQueue.BATCH_SIZE);
  }

  @Test
  void responseBringsTheLatestLeadersOnce() {
    publishLeader(SELF_ID, 0, 2);
    LeaderUpdate own = publishLeader(SELF_ID, 1, 2);
    LeaderUpdate other = publishLeader(OTHER_ID, 0, 3);
    feed.removeSubscriber(clients.get(500));

    clients.forEach(feed::sendChanges);
    feed.sendChanges(lastClient);

    assertThat(lastClient.messages).containsExactly(own, other);
    assertThat(clients.get(500).messages).isEmpty();
  }

  @Test
  void waiterGetsOnlyItsPartitionsNewLeaderAtOnce() {
    publishLeader(OTHER_ID, 0, 1);
    publishLeader(OTHER_ID, 1, 1);
    feed.sendChanges(lastClient);
    lastClient.messages.clear();
    feed.addWaiter(lastClient, 0);
    feed.addWaiter(clients.getFirst(), 1);
    feed.expireWaiters();

    LeaderUpdate update = publishLeader(OTHER_ID, 0, 2);

    assertThat(lastClient.messages).containsExactly(update);
    assertThat(clients.getFirst().messages).isEmpty();
  }

  @Test
  void waiterExpiresAfterTwoPeriods() {
    publishLeader(OTHER_ID, 0, 1);
    feed.addWaiter(lastClient, 0);
    feed.expireWaiters();
    feed.expireWaiters();

    publishLeader(OTHER_ID, 0, 2);

    assertThat(lastClient.messages).isEmpty();
  }
}
