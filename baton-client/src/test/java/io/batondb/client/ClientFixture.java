package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A client core that is connected to a {@link FakePair} in virtual time. */
final class ClientFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final VirtualScheduler scheduler;
  final FakePair pair;
  final Router router;
  final ClientCore core;

  ClientFixture(long seed, int partitionCount, String pinnedCluster, Duration timeout) {
    scheduler = new VirtualScheduler(seed);
    pair = new FakePair("pair", scheduler, partitionCount);
    router = new Router(FakePair.SEEDS, pinnedCluster, scheduler, pair);
    core = new ClientCore(router, timeout);
  }

  static ClientFixture createConnected(int partitionCount, String pinnedCluster) {
    var fixture = new ClientFixture(1, partitionCount, pinnedCluster, TIMEOUT);
    fixture.router.start();
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    return fixture;
  }

  static Map<String, Object> createRow(String parcel, long step, long value) {
    return Map.of("parcel", parcel, "step", step, "value", value);
  }

  CompletableFuture<Receipt> putValue(long value) {
    return core.put(FakePair.TABLE, createRow("a", 1, value));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone);
    return future.join();
  }

  Duration measureSuccess(CompletableFuture<?> future) {
    Duration elapsed = scheduler.runUntil(future::isDone);
    assertThat(future).isCompleted();
    return elapsed;
  }

  BatonException awaitFailure(CompletableFuture<?> future) {
    scheduler.runUntil(future::isDone);
    assertThat(future).isCompletedExceptionally();
    return (BatonException)
        future.handle((value, failure) -> Futures.unwrapFailure(failure)).join();
  }

  /** Returns the {@code value} column of each row in the stream of {@code partition}. */
  List<Long> getStoredValues(int partition) {
    var codec = new RowCodec(FakePair.SCHEMA);
    var values = new ArrayList<Long>();
    for (Batch batch : pair.partitions.get(partition).batches) {
      RowBlock.Reader reader = batch.rows().createReader();
      while (reader.advance()) {
        values.add((Long) codec.decodeRow(batch.rows().data(), reader).get("value"));
      }
    }
    return values;
  }
}
