package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The search of a page table, which guesses its start from uniform hashes. */
final class PageTableTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** A mask with few bits gives the skewed and repeated hashes of packed runs and hot keys. */
  private byte[] createKey(long hashMask) {
    return ByteBuffer.allocate(RowFormat.HASH_BYTES + Integer.BYTES)
        .putLong(random.nextLong() & hashMask)
        .putInt(random.nextInt())
        .array();
  }

  @ParameterizedTest(name = "pageCount={0}, hashMask={1}")
  @CsvSource({"1, -1", "2, -1", "1000, -1", "300, 7", "300, -9223372036854775801"})
  void searchFindsTheLastPageThatStartsAtOrBeforeTheKey(int pageCount, long hashMask) {
    List<byte[]> separators =
        Stream.concat(
                Stream.of(new byte[0]),
                Stream.generate(() -> createKey(hashMask)).limit(pageCount - 1))
            .sorted(Arrays::compareUnsigned)
            .toList();
    var builder = new PageTable.Builder();
    separators.forEach(separator -> builder.addPage(separator, 0, 0, 0));
    var table = new PageTable(builder.buildTable());

    Stream.concat(
            separators.stream().skip(1),
            Stream.generate(() -> createKey(random.nextBoolean() ? hashMask : -1)).limit(1000))
        .forEach(key ->
            assertThat(table.findPage(key) + 1L)
                .isEqualTo(
                    separators.stream()
                        .filter(separator -> Arrays.compareUnsigned(separator, key) <= 0)
                        .count()));
  }
}
