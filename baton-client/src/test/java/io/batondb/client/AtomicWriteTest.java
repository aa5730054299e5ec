package io.batondb.client;

import static io.batondb.client.ClientFixture.createRow;
import static io.batondb.client.FakePair.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AtomicWriteTest {
  private final ClientFixture fixture = ClientFixture.createConnected(1, null);

  @Test
  void writesThatShareABatchAreNeverSplitAndGetTheReceiptsOfTheirFirstRows() {
    var random = new SplittableRandom(1);
    var writesByFirstValue = new TreeMap<Long, CompletableFuture<Receipt>>();
    long value = 0;
    while (value < 40_000) {
      long end = value + random.nextInt(1, 200);
      writesByFirstValue.put(
          value,
          fixture.core.putAtomically(
              TABLE,
              LongStream.range(value, end).mapToObj(step -> createRow("a", step, step)).toList()));
      value = end;
    }

    writesByFirstValue.forEach(
        (first, write) -> assertThat(fixture.awaitResult(write).position()).isEqualTo(first + 1));

    assertThat(fixture.getStoredValues(0)).isEqualTo(LongStream.range(0, value).boxed().toList());
    List<Batch> batches = fixture.pair.partitions.get(0).batches;
    assertThat(batches).hasSizeLessThan(writesByFirstValue.size());
    long batchStart = 0;
    for (Batch batch : batches) {
      assertThat(writesByFirstValue).containsKey(batchStart);
      batchStart += batch.rows().rowCount();
    }
  }

  @Test
  void invalidWriteStoresNoRow() {
    Map<String, Object> valid = createRow("a", 1, 1);
    assertThat(awaitRefusal(List.of())).hasMessageContaining("at least one row");
    assertThat(awaitRefusal(List.of(valid, createRow("ab", 2, 2))))
        .hasMessageContaining("index=1 has another partition key");
    assertThat(awaitRefusal(List.of(valid, Map.of("parcel", "a"))))
        .hasMessageContainingAll("index=1", "step");
    assertThat(awaitRefusal(Collections.nCopies(100_000, valid)).getCode())
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(fixture.getStoredValues(0)).isEmpty();
  }

  private BatonException awaitRefusal(List<Map<String, Object>> rows) {
    return fixture.awaitFailure(fixture.core.putAtomically(TABLE, rows));
  }
}
