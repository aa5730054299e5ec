package io.batondb.core.control.lease;

import static io.batondb.core.node.ServerFixture.EAST_PEER_IDS;
import static io.batondb.core.node.ServerFixture.PEER_IDS;
import static io.batondb.core.node.ServerFixture.WEST;
import static io.batondb.core.node.ServerFixture.WEST_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.message.DefinitionVersions;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.node.ServerFixture;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final Duration DURATION = Duration.ofMillis(LeaseGrant.DURATION_MILLIS);

  private final ServerFixture server = new ServerFixture();
  private final Lease lease = server.context.lease();
  private final DefinitionVersions versions = server.metadata.getDefinitionVersions();

  private void expireWithoutRoleStore() {
    server.renewLease();
    server.roleStore.setConnected(false);
    server.scheduler.advanceTime(DURATION);
    assertThat(lease.isValid()).isFalse();
  }

  private boolean tryRenewalBy(List<Integer> serverIds) {
    server.scheduler.advanceTime(DURATION);
    server.receiveHeartbeats(serverIds);
    server.renewLease();
    return lease.isValid();
  }

  @Test
  void firstLeaseNeedsTheRoleStore() {
    server.roleStore.setConnected(false);
    assertThat(tryRenewalBy(PEER_IDS)).isFalse();
    server.roleStore.setConnected(true);
    assertThat(tryRenewalBy(List.of())).isTrue();
  }

  @Test
  void roleStoreLeaseCountsFromTheRequest() {
    lease.renew();
    server.scheduler.advanceTime(DURATION.minusNanos(1));
    assertThat(lease.isValid()).isFalse();
    server.scheduler.runTasks();
    assertThat(lease.getRemainingNanos()).isEqualTo(1);
    server.scheduler.advanceTime(Duration.ofNanos(1));
    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void roleStoreGrantsNothingToAnOldRoleRecord() {
    var next = server.createRoles(1, Role.ACTIVE_TO_STANDBY, Role.STANDBY_TO_ACTIVE, null);
    server.roleStore.commit(List.of(Documents.put(Documents.ROLES, 1, next)), _ -> {});
    assertThat(tryRenewalBy(List.of())).isFalse();
  }

  @Test
  void roleStoreLeaseBringsAMissedCatalog() {
    var next = new Catalog(server.metadata.getRoles().pairId(), 2, 1, List.of());
    server.roleStore.commit(List.of(Documents.put(Documents.CATALOG, 1, next)), _ -> {});
    assertThat(tryRenewalBy(List.of())).isTrue();
    assertThat(server.metadata.getCatalog()).isEqualTo(next);
  }

  @Test
  void needsAMajorityOfTheGrantorsOfEachCluster() {
    expireWithoutRoleStore();
    assertThat(tryRenewalBy(List.of(2, 3, 4))).isFalse();
    assertThat(tryRenewalBy(WEST_IDS)).isFalse();
    assertThat(tryRenewalBy(List.of(2, 4, 5))).isTrue();
  }

  @Test
  void ownGrantorsSufficeOnlyWhileTheOtherClusterStaysOffline() {
    expireWithoutRoleStore();
    server.metadata.offer(server.createRoles(1, Role.ACTIVE, Role.OFFLINE, null));
    assertThat(tryRenewalBy(EAST_PEER_IDS)).isTrue();

    var rejoin = new Transition("id", Transition.Kind.REJOIN, WEST, false, "operator", 0);
    server.metadata.offer(server.createRoles(1, Role.ACTIVE, Role.OFFLINE, rejoin));
    assertThat(tryRenewalBy(EAST_PEER_IDS)).isTrue();

    server.metadata.offer(server.metadata.getRoles().withRejoinCompleting(true));
    assertThat(tryRenewalBy(EAST_PEER_IDS)).isFalse();
  }

  @Test
  void heartbeatWithANewerDocumentOrForAnotherRunGrantsNothing() {
    expireWithoutRoleStore();
    PeerMessage.Stamp stamp = server.createStamp();
    var newerCatalog = new DefinitionVersions(2, versions.links(), versions.loads());
    server.receiveHeartbeats(PEER_IDS, 2, versions, stamp);
    server.receiveHeartbeats(
        PEER_IDS, 1, versions, new PeerMessage.Stamp(stamp.runId() + 1, stamp.nanos()));
    server.receiveHeartbeats(PEER_IDS, 1, newerCatalog, stamp);
    server.renewLease();
    assertThat(lease.isValid()).isFalse();
  }

  @Test
  void respondingGrantorsCauseNoRoleStoreTransaction() {
    server.renewLease();
    int expectedCount = server.roleStore.getTransactionCount();
    for (int tick = 0; tick < 100; tick++) {
      server.scheduler.advanceTime(Duration.ofMillis(100));
      server.receiveHeartbeats(PEER_IDS);
      server.renewLease();
      assertThat(lease.getRemainingNanos()).isEqualTo(DURATION.toNanos());
    }
    assertThat(server.roleStore.getTransactionCount()).isEqualTo(expectedCount);
  }

  @Test
  void forwardStepOfTheWallClockVoidsEveryEarlierRequest() {
    server.renewLease();
    server.roleStore.setConnected(false);
    PeerMessage.Stamp earlier = server.createStamp();
    server.scheduler.advanceTime(Duration.ofMillis(1));
    server.scheduler.stepWallClock(Duration.ofHours(-1));
    assertThat(lease.isValid()).isTrue();

    server.scheduler.stepWallClock(Duration.ofMillis(101));
    server.receiveHeartbeats(PEER_IDS, 1, versions, earlier);
    server.renewLease();
    assertThat(lease.isValid()).isFalse();
    assertThat(tryRenewalBy(PEER_IDS)).isTrue();
  }

  @Test
  void delayedAndReorderedHeartbeatsCountFromTheirRequests() {
    expireWithoutRoleStore();
    var random = new SplittableRandom(1);
    long[] grantNanos = new long[PEER_IDS.getLast() + 1];
    for (int step = 0; step < 5000; step++) {
      server.scheduler.advanceTime(Duration.ofMillis(random.nextInt(1500)));
      PeerMessage.Stamp now = server.createStamp();
      int serverId = PEER_IDS.get(random.nextInt(PEER_IDS.size()));
      long sentAtNanos = now.nanos() - random.nextLong(DURATION.toNanos());
      grantNanos[serverId] = Math.max(grantNanos[serverId], sentAtNanos);
      server.receiveHeartbeats(
          List.of(serverId), 1, versions, new PeerMessage.Stamp(now.runId(), sentAtNanos));
      server.renewLease();

      List<Integer> recentIds =
          PEER_IDS.stream()
              .filter(id -> now.nanos() - grantNanos[id] < DURATION.toNanos())
              .toList();
      boolean expectedValid =
          recentIds.stream().anyMatch(EAST_PEER_IDS::contains)
              && recentIds.stream().filter(WEST_IDS::contains).count() >= 2;
      assertThat(lease.isValid()).as("step=%d", step).isEqualTo(expectedValid);
    }
  }
}
