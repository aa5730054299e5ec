package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Destination;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.ProducerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgingTest {
  private final ClientFixture fixture = ClientFixture.createConnected(1, null);
  private final FakeServer leader = fixture.pair.getServer(1);

  private int countRelayRequests() {
    return fixture.pair.servers.stream().mapToInt(server -> server.relayRequests.size()).sum();
  }

  @Test
  void silentConnectionIsBypassedUntilItsNextMessage() {
    leader.setClientLinkStalled(true);

    assertThat(fixture.measureSuccess(fixture.putValue(1))).isLessThan(Duration.ofMillis(40));
    assertThat(fixture.measureSuccess(fixture.putValue(2))).isEqualTo(Duration.ofMillis(2));

    leader.setClientLinkStalled(false);
    fixture.scheduler.runFor(Duration.ofMillis(2));
    fixture.awaitResult(fixture.putValue(3));
    assertThat(countRelayRequests()).isEqualTo(2);
    assertThat(fixture.getStoredValues(0)).containsExactly(1L, 2L, 3L);
  }

  /** A replay's skip becomes a read of its cursor in a new epoch, also while it is in flight. */
  @Test
  void requestThatANewViewMakesHedgeableGetsItsFirstResponse() {
    long epoch = fixture.pair.roles.epoch();
    var cursorRequest = new CursorRequest(0, ProducerId.forLoad(1, "a"), Consistency.STRONG);
    Message firstRequest = new AdminRequest.GetStatus();
    var response = new CompletableFuture<Message>();
    fixture.router.callWithView(
        Destination.ANY_SERVER,
        view -> view.roles().epoch() == epoch ? firstRequest : cursorRequest,
        Message.class,
        fixture.router.computeDeadline(ClientFixture.TIMEOUT),
        response::complete,
        response::completeExceptionally);
    fixture.pair.activateCluster("east");

    assertThat(fixture.awaitResult(response)).isInstanceOf(AdminRequest.StatusResponse.class);
  }

  @Test
  void pipelinedWritesKeepTheirOrderAcrossRoutes() {
    var writes = new ArrayList<CompletableFuture<Receipt>>();
    for (int value = 0; value < 500; value++) {
      leader.setClientLinkStalled(value % 100 < 60);
      writes.add(fixture.putValue(value));
      fixture.scheduler.runFor(Duration.ofMillis(2));
    }

    for (int index = 0; index < writes.size(); index++) {
      assertThat(fixture.awaitResult(writes.get(index)).position()).isEqualTo(index + 1);
    }
    assertThat(fixture.getStoredValues(0)).hasSize(500).isSorted();
    assertThat(countRelayRequests()).isPositive();
  }

  @Test
  void deadServerIsNotDialedWhileItsSuccessorIsElected() {
    leader.setStopped(true);
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.scheduler.runFor(Duration.ofMillis(900));
    fixture.pair.electLeader(fixture.pair.getServer(3), 0);

    assertThat(fixture.measureSuccess(write)).isLessThanOrEqualTo(Duration.ofMillis(3));
    assertThat(leader.connectCount).isEqualTo(1);
  }

  @Test
  void partitionsShareTheRetryRateOfAnOverloadedServer() {
    ClientFixture large = ClientFixture.createConnected(64, null);
    FakeServer server = large.pair.getServer(1);
    server.forcedError = ErrorCode.OVERLOADED;
    var writes = new CompletableFuture<?>[500];
    for (int index = 0; index < writes.length; index++) {
      writes[index] =
          large.core.put(FakePair.TABLE, ClientFixture.createRow("p" + index, 0, index));
    }
    large.scheduler.runFor(Duration.ofSeconds(2));
    server.requests.clear();

    large.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(server.requests).hasSizeBetween(180, 240);
    server.forcedError = null;
    assertThat(large.measureSuccess(CompletableFuture.allOf(writes)))
        .isLessThan(Duration.ofMillis(1100));
  }

  @Test
  void requestIsHedgedAgainAfterBothFollowersHaveFailed() {
    leader.setClientLinkStalled(true);
    leader.forcedError = ErrorCode.UNAVAILABLE;
    CompletableFuture<Receipt> write = fixture.putValue(1);
    fixture.scheduler.runFor(Duration.ofMillis(300));
    leader.forcedError = null;

    assertThat(fixture.measureSuccess(write)).isLessThan(Duration.ofMillis(300));
  }

  @Test
  void usefulHedgesDoNotExhaustTheBudget() {
    for (int value = 0; value < 100; value++) {
      leader.setClientLinkStalled(true);
      assertThat(fixture.measureSuccess(fixture.putValue(value))).isLessThan(Duration.ofMillis(40));
      leader.setClientLinkStalled(false);
      fixture.scheduler.runFor(Duration.ofMillis(5));
    }
  }

  @Test
  void uselessHedgesStayWithinTheBudget() {
    fixture.pair.getServer(2).oneWayDelay = Duration.ofMillis(200);
    fixture.pair.getServer(3).oneWayDelay = Duration.ofMillis(200);
    for (int value = 0; value < 2000; value++) {
      leader.oneWayDelay = Duration.ofMillis(value % 4 == 0 ? 100 : 1);
      fixture.awaitResult(fixture.putValue(value));
    }

    assertThat(countRelayRequests()).isBetween(40, 40 + 16);
  }

  @Test
  void lateRefusalKeepsItsCodeAlthoughHedgesAreInFlight() {
    fixture.pair.servers.forEach(server -> server.oneWayDelay = Duration.ofMillis(100));
    leader.forcedError = ErrorCode.FORBIDDEN;
    CompletableFuture<Receipt> write = fixture.putValue(1);

    assertThat(fixture.scheduler.runUntil(write::isDone)).isLessThan(Duration.ofMillis(500));
    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(countRelayRequests()).isEqualTo(2);
  }

  @Test
  void unansweredHedgeKeepsTheOutcomeUnknown() {
    leader.oneWayDelay = Duration.ofMillis(100);
    leader.forcedError = ErrorCode.FORBIDDEN;
    fixture.pair.getServer(2).setPaused(true);
    CompletableFuture<Receipt> write = fixture.putValue(1);

    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }
}
