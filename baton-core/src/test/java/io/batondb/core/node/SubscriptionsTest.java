package io.batondb.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TopologyNotice;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SubscriptionsTest {
  private static final String PAIR_ID = "pair";
  private static final PairView FIRST_VIEW = createView(1, 1);

  private final Subscriptions subscriptions = new Subscriptions(new ManualScheduler());

  static PairView createView(long roleVersion, long topologyVersion) {
    return new PairView(
        new RoleRecord(
            PAIR_ID, "orders", roleVersion, 1, new TreeMap<>(Map.of("east", Role.ACTIVE)), null),
        new Topology(PAIR_ID, topologyVersion, 1, List.of(), new TreeMap<>()),
        new Catalog(PAIR_ID, 1, 1, List.of()));
  }

  private RecordingConnection addSubscriber(boolean deferRoles) {
    var connection = new RecordingConnection();
    subscriptions.publishView(FIRST_VIEW);
    subscriptions.addSubscription(connection, new Subscribe(PAIR_ID, 1, 1, 1, deferRoles));
    subscriptions.respondToSubscriptions(FIRST_VIEW, new LeaderUpdate(1, List.of()));
    connection.messages.clear();
    return connection;
  }

  @Test
  void newTopologyIsOnlyAnnounced() {
    RecordingConnection connection = addSubscriber(false);
    subscriptions.publishView(createView(1, 2));
    assertThat(connection.messages).containsExactly(new TopologyNotice(2));
  }

  @Test
  void deferredSubscribersGetOnlyTheLatestRoleRecordAtABoundedRate() {
    RecordingConnection immediate = addSubscriber(false);
    List<RecordingConnection> deferred =
        Stream.generate(() -> addSubscriber(true)).limit(250).toList();
    PairView latest = createView(3, 1);
    subscriptions.publishView(createView(2, 1));
    subscriptions.publishView(latest);
    assertThat(immediate.messages).hasSize(2);

    subscriptions.publishDeferredRoles(latest.roles());
    assertThat(deferred).filteredOn(connection -> !connection.messages.isEmpty()).hasSize(3);
    for (int round = 1; round < 100; round++) {
      subscriptions.publishDeferredRoles(latest.roles());
    }
    assertThat(deferred)
        .allSatisfy(connection -> assertThat(connection.messages).containsExactly(latest.roles()));
  }

  @Test
  void refusalBringsTheDeferredRoleRecordOnce() {
    RecordingConnection connection = addSubscriber(true);
    PairView latest = createView(2, 1);
    subscriptions.publishView(latest);

    subscriptions.sendDeferredRoles(connection);
    subscriptions.sendDeferredRoles(connection);
    subscriptions.publishDeferredRoles(latest.roles());

    assertThat(connection.messages).containsExactly(latest.roles());
  }

  @Test
  void catchUpIsDeferredForEverySubscriber() {
    RecordingConnection connection = addSubscriber(false);

    subscriptions.publishView(
        createViewWithRoles(1, Transition.forSwitchover("id", "west", 1, 1, false, "operator", 0)));

    assertThat(connection.messages).isEmpty();
  }

  @Test
  void newEpochOutsideASwitchoverIsNeverDeferred() {
    RecordingConnection connection = addSubscriber(true);
    PairView promoted = createViewWithRoles(2, null);

    subscriptions.publishView(promoted);

    assertThat(connection.messages).containsExactly(promoted.roles());
  }

  private static PairView createViewWithRoles(long epoch, @Nullable Transition transition) {
    return new PairView(
        new RoleRecord(PAIR_ID, "orders", 2, epoch, FIRST_VIEW.roles().roles(), transition),
        FIRST_VIEW.topology(),
        FIRST_VIEW.catalog());
  }
}
