package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.TopologyNotice;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouterTest {
  /** Less than the shortest silence detection, and than a backoff that has grown. */
  private static final Duration PUSH_LATENCY = Duration.ofMillis(110);

  private final ClientFixture fixture = ClientFixture.createConnected(1, null);
  private final FakePair pair = fixture.pair;

  private CompletableFuture<Page> queryRows(ReadOptions options) {
    return fixture.core.query(FakePair.TABLE, KeyRange.of("a"), options);
  }

  @Test
  void keepsOneQuietConnectionToEveryServer() {
    fixture.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(pair.servers)
        .allSatisfy(server -> {
          assertThat(server.connectCount).isEqualTo(1);
          assertThat(server.messageCount).isLessThan(10);
        });
  }

  @Test
  void requestsShareOneDeadlineTimer() {
    pair.fenceOwner();
    fixture.scheduler.runFor(PUSH_LATENCY);
    int timerCount = fixture.scheduler.getPendingEventCount();
    IntStream.range(0, 100).forEach(fixture::putValue);
    assertThat(fixture.scheduler.getPendingEventCount()).isEqualTo(timerCount + 1);
  }

  @Test
  void newLeaderGetsRequestsThatAPausedLeaderHasNotAnswered() {
    pair.getServer(1).setPaused(true);
    var pending = CompletableFuture.allOf(fixture.putValue(1), queryRows(ReadOptions.STRONG));
    fixture.scheduler.runFor(Duration.ofMillis(200));
    pair.electLeader(pair.getServer(2), 0);
    assertThat(fixture.measureSuccess(pending)).isEqualTo(Duration.ofMillis(3));
  }

  @Test
  void promotionEndsTheBackoffAtOnce() {
    pair.getServer(1).forcedError = ErrorCode.UNAVAILABLE;
    var pending = CompletableFuture.allOf(fixture.putValue(1), queryRows(ReadOptions.STRONG));
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(pair.getServer(1).requests).hasSizeBetween(20, 100);
    pair.activateCluster("west");
    assertThat(fixture.measureSuccess(pending)).isEqualTo(Duration.ofMillis(71));
  }

  @Test
  void fencedOwnerAnswersStrongReadsWhileWritesWait() {
    pair.fenceOwner();
    fixture.scheduler.runFor(PUSH_LATENCY);
    CompletableFuture<Receipt> write = fixture.putValue(1);
    assertThat(fixture.measureSuccess(queryRows(ReadOptions.STRONG))).isLessThan(PUSH_LATENCY);
    assertThat(fixture.awaitFailure(write).getCode()).isEqualTo(ErrorCode.NOT_ACTIVE);
    assertThat(pair.getRequests(WriteRequest.class)).isEmpty();
  }

  @Test
  void serverThatMissesTheSwitchDoesNotTrapANewClient() {
    pair.getServer(1).ignoresRoleChanges = true;
    pair.activateCluster("west");
    var router = new Router(List.of("east-1:1"), fixture.scheduler, pair);
    var core = new ClientCore(router, ClientFixture.TIMEOUT);
    router.start();
    assertThat(
            fixture
                .awaitResult(core.put(FakePair.TABLE, ClientFixture.createRow("a", 1, 1)))
                .epoch())
        .isEqualTo(2);
    pair.getServer(1).closeConnections();
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 20; index++) {
      assertThat(fixture.awaitResult(core.getStatus()).epoch()).isEqualTo(2);
    }
    assertThat(router.getView().roles().epoch()).isEqualTo(2);
  }

  @Test
  void documentOfAnotherPairClosesTheConnection() {
    pair.getServer(2).pushMessage(new Catalog("other", 99, 1, List.of()));
    fixture.scheduler.runFor(Duration.ofMillis(2));
    assertThat(fixture.router.getView().catalog()).isEqualTo(pair.catalog);
    assertThat(pair.getServer(2).countOpenConnections()).isZero();
  }

  @Test
  void hintLeadsToALeaderThatWasNotAnnounced() {
    pair.getServer(2).pushMessage(new LeaderUpdate(2, List.of(new LeaderUpdate.Leadership(0, 50))));
    fixture.scheduler.runFor(PUSH_LATENCY);
    assertThat(fixture.router.findLeader("east", 0).id()).isEqualTo(2);
    assertThat(fixture.measureSuccess(fixture.putValue(1))).isEqualTo(Duration.ofMillis(4));
    assertThat(fixture.router.findLeader("east", 0).id()).isEqualTo(1);
  }

  @Test
  void adminRequestPrefersNearServersAndLeavesSilentOrUnavailableOnes() {
    assertThat(fixture.awaitResult(fixture.core.getStatus()).pairName()).startsWith("east");
    pair.getServer(1).setPaused(true);
    pair.getServer(2).forcedError = ErrorCode.UNAVAILABLE;
    pair.getServer(3).setPaused(true);
    CompletableFuture<PairStatus> status = fixture.core.getStatus();
    assertThat(fixture.measureSuccess(status)).isLessThan(Duration.ofSeconds(5));
    assertThat(status.join().pairName()).startsWith("west");
  }

  @Test
  void staleReadGoesToTheNamedCluster() {
    assertThat(
            fixture.awaitResult(queryRows(ReadOptions.STALE.withCluster("west"))).stalenessMillis())
        .isPositive();
    assertThat(pair.servers)
        .filteredOn(server -> !server.requests.isEmpty())
        .extracting(server -> server.info.cluster())
        .containsExactly("west");
    assertThat(fixture.awaitFailure(queryRows(ReadOptions.STALE.withCluster("north"))))
        .hasMessageContaining("cluster=north");
  }

  @Test
  void singleAttemptReportsSilenceAndThenTheMissingConnection() {
    pair.getServer(3).setPaused(true);
    var responses = new ArrayList<Failure>();
    fixture.router.send(
        new Destination.Server(3), new Ping(), response -> responses.add((Failure) response));
    assertThat(fixture.scheduler.runUntil(() -> responses.size() == 1))
        .isLessThan(Duration.ofSeconds(10));
    fixture.router.send(
        new Destination.Server(3), new Ping(), response -> responses.add((Failure) response));
    fixture.scheduler.runUntil(() -> responses.size() == 2);
    assertThat(responses)
        .extracting(Failure::code)
        .containsExactly(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE);
  }

  @Test
  void slowLinkStaysOpenAndGetsEachWriteOnce() {
    pair.getServer(1).bytesPerSecond = 80_000;
    fixture.awaitResult(
        fixture.core.put(
            FakePair.TABLE, Map.of("parcel", "a", "step", 1, "image", new byte[1_000_000])));
    assertThat(pair.getServer(1).connectCount).isEqualTo(1);
    assertThat(pair.getRequests(WriteRequest.class)).hasSize(1);
  }

  @Test
  void reconnectsWithBoundedBackoff() {
    FakeServer server = pair.getServer(3);
    server.setStopped(true);
    fixture.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(server.connectCount).isBetween(30, 70);
    server.setStopped(false);
    assertThat(fixture.scheduler.runUntil(() -> server.countOpenConnections() == 1))
        .isLessThan(Duration.ofMillis(2100));
  }

  @Test
  void timeoutWithoutAnyServerNamesTheSeeds() {
    var isolated = new ClientFixture(1, 1, null, Duration.ofSeconds(3));
    isolated.pair.servers.forEach(server -> server.setStopped(true));
    isolated.router.start();
    BatonException failure = isolated.awaitFailure(isolated.putValue(1));
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure).hasMessageContainingAll("east-1:1 is unreachable", "west-4:1");
    assertThat(isolated.scheduler.getNanoTime()).isEqualTo(Duration.ofSeconds(3).toNanos());
  }

  @Test
  void closeFailsEveryOperationAndLeavesNoTimer() {
    CompletableFuture<Table> created = fixture.core.createTable("other", FakePair.SCHEMA);
    fixture.scheduler.runUntil(() -> !pair.getRequests(AdminRequest.CreateTable.class).isEmpty());
    CompletableFuture<Table> unsent = fixture.core.createTable("unsent", FakePair.SCHEMA);
    CompletableFuture<Receipt> sent = fixture.putValue(1);
    fixture.router.close();
    assertThat(fixture.awaitFailure(sent).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(fixture.awaitFailure(created).getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(fixture.awaitFailure(unsent).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(fixture.awaitFailure(fixture.putValue(2))).hasMessage("the client is closed");
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(fixture.scheduler.getPendingEventCount()).isZero();
  }

  @Test
  void unansweredQueryFailsAsUnavailable() {
    pair.servers.forEach(server -> server.setPaused(true));
    CompletableFuture<InboundLinks> links =
        Futures.callAdmin(
            fixture.router,
            new AdminRequest.GetLinks(),
            InboundLinks.class,
            fixture.router.computeDeadline(Duration.ofSeconds(1)));
    assertThat(fixture.awaitFailure(links).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void announcedTopologyIsFetchedFromOneServer() {
    pair.topology = pair.topology.withNewGeneration("west");
    int messageCount = countMessages();
    pair.servers.forEach(server -> server.pushMessage(new TopologyNotice(pair.topology.version())));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(fixture.router.getView()).extracting(PairView::topology).isEqualTo(pair.topology);
    assertThat(countMessages()).isEqualTo(messageCount + 1);
  }

  @Test
  void announcedTopologyArrivesAlthoughMostServersPause() {
    pair.topology = pair.topology.withNewGeneration("west");
    pair.servers.forEach(server -> server.pushMessage(new TopologyNotice(pair.topology.version())));
    pair.servers.stream().skip(1).forEach(server -> server.setPaused(true));
    fixture.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(fixture.router.getView()).extracting(PairView::topology).isEqualTo(pair.topology);
  }

  private int countMessages() {
    return pair.servers.stream().mapToInt(server -> server.messageCount).sum();
  }
}
