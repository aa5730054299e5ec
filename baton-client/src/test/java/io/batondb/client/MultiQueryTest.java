package io.batondb.client;

import static io.batondb.client.FakePair.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MultiQueryTest {
  private final ClientFixture fixture = ClientFixture.createConnected(4, null);

  private CompletableFuture<List<Page>> readPages(List<KeyRange> ranges, ReadOptions options) {
    return MultiQuery.readPages(fixture.core, TABLE, ranges, options, byteCount -> {});
  }

  private void putRows(int keyCount, int rowsPerKey) {
    fixture.awaitResult(
        fixture.core.putAll(
            TABLE,
            IntStream.range(0, keyCount * rowsPerKey)
                .mapToObj(index ->
                    ClientFixture.createRow("p" + index / rowsPerKey, index % rowsPerKey, index))
                .toList()));
  }

  @Test
  void eachPageEqualsThatOfItsOwnQueryAndAllTakeOneRoundTrip() {
    putRows(20, 5);
    var random = new SplittableRandom(1);
    List<KeyRange> ranges =
        Stream.generate(() ->
                new KeyRange(
                    "p" + random.nextInt(25),
                    List.of(random.nextLong(5)),
                    List.of(),
                    random.nextBoolean()))
            .limit(200)
            .toList();
    ReadOptions options = ReadOptions.STRONG.withLimit(3);
    Duration singleDuration =
        fixture.measureSuccess(fixture.core.query(TABLE, ranges.get(0), options));

    CompletableFuture<List<Page>> pages = readPages(ranges, options);

    assertThat(fixture.measureSuccess(pages)).isLessThan(singleDuration.multipliedBy(3));
    assertThat(pages.join())
        .anyMatch(page -> page.nextPageToken() != null)
        .isEqualTo(
            ranges.stream()
                .map(range -> fixture.awaitResult(fixture.core.query(TABLE, range, options)))
                .toList());
  }

  @Test
  void invalidInputFailsTheWholeCall() {
    assertThat(
            fixture.awaitFailure(
                readPages(List.of(KeyRange.of("a"), KeyRange.of(7L)), ReadOptions.STRONG)))
        .hasMessageContaining("index=1");
    assertThat(fixture.awaitFailure(readPages(List.of(), ReadOptions.STRONG.withPageToken("a"))))
        .hasMessageContaining("pageToken");
    assertThat(
            fixture
                .awaitFailure(
                    readPages(Collections.nCopies(1001, KeyRange.of("a")), ReadOptions.STRONG))
                .getCode())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void pagesAreBoundedTogether() {
    putRows(1, 1000);

    BatonException failure =
        fixture.awaitFailure(
            readPages(Collections.nCopies(300, KeyRange.of("p0")), ReadOptions.STRONG));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure).hasMessageContaining("lower the limit");
  }
}
