package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The writes of a client's partitions share the limits of a connection. */
class WriteCreditsTest {
  private static final int PARTITION_COUNT = 512;
  private static final Duration SLOW_ONE_WAY_DELAY = Duration.ofMillis(400);

  private final ClientFixture fixture =
      new ClientFixture(1, PARTITION_COUNT, null, ClientFixture.TIMEOUT);
  private final FakeServer server = fixture.pair.getServer(1);
  private final List<CompletableFuture<WriteResponse>> results = new ArrayList<>();

  /** One for each partition that {@link #server} leads. */
  private final List<ProducerPipeline> pipelines =
      IntStream.range(0, PARTITION_COUNT)
          .filter(partition -> fixture.pair.getLeader("east", partition).equals(server))
          .mapToObj(partition -> ProducerPipeline.forClient(fixture.router, partition, 1 << 20))
          .toList();

  private void startRouter() {
    fixture.router.start();
    fixture.scheduler.runFor(Duration.ofSeconds(1));
  }

  private void submitWrites(ProducerPipeline pipeline, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      var result = new CompletableFuture<WriteResponse>();
      results.add(result);
      pipeline.submit(
          new PartitionWrite(FakePair.TABLE_ID, 0, RowBlock.EMPTY),
          fixture.router.computeDeadline(ClientFixture.TIMEOUT),
          result::complete,
          result::completeExceptionally);
    }
  }

  private List<Integer> listReceivedPartitions() {
    return server.requests.stream()
        .filter(WriteRequest.class::isInstance)
        .map(request -> ((WriteRequest) request).partition())
        .toList();
  }

  private void stopServers(int... serverIds) {
    IntStream.of(serverIds).forEach(id -> fixture.pair.getServer(id).setStopped(true));
    fixture.scheduler.runFor(Duration.ofMillis(100));
  }

  @Test
  void slowPartitionTakesNoFurtherScarceCredit() {
    // Only this role limits the credits of a direct connection.
    fixture.router.actAsGateway();
    startRouter();
    stopServers(2, 3);
    server.oneWayDelay = SLOW_ONE_WAY_DELAY;
    submitWrites(pipelines.get(0), 1);
    pipelines.subList(2, 100).forEach(other -> submitWrites(other, Limits.PRODUCER_WINDOW));
    fixture.scheduler.runFor(Duration.ofMillis(600));
    server.requests.clear();

    submitWrites(pipelines.get(0), 2);
    submitWrites(pipelines.get(1), 2);
    fixture.scheduler.runFor(SLOW_ONE_WAY_DELAY.plusMillis(10));

    assertThat(listReceivedPartitions()).containsExactly(3, 3);
    results.forEach(fixture::awaitResult);
  }

  @Test
  void slowPartitionKeepsItsWindowWhileCreditsArePlentiful() {
    fixture.router.actAsGateway();
    startRouter();
    stopServers(2, 3);
    server.oneWayDelay = SLOW_ONE_WAY_DELAY;
    submitWrites(pipelines.get(0), 1);
    fixture.scheduler.runFor(Duration.ofMillis(600));
    server.requests.clear();

    submitWrites(pipelines.get(0), 2);
    fixture.scheduler.runFor(SLOW_ONE_WAY_DELAY.plusMillis(10));

    assertThat(listReceivedPartitions()).containsExactly(0, 0);
  }

  @Test
  void unansweredBacklogOfAnOutageDelaysNoOtherPartition() {
    startRouter();
    stopServers(1, 2, 3);
    submitWrites(pipelines.get(0), 20);
    server.setStopped(false);
    fixture.scheduler.runUntil(() -> server.countOpenConnections() > 0);
    // The first response is that to the ping.
    server.droppedResponseCount = 21;
    fixture.scheduler.runFor(Duration.ofMillis(10));

    submitWrites(pipelines.get(1), 1);

    assertThat(fixture.measureSuccess(results.get(20))).isLessThan(Duration.ofMillis(10));
    assertThat(results.get(0)).isNotDone();
  }
}
