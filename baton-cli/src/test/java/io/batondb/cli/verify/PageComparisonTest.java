package io.batondb.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PageComparisonTest {
  private static final RowCodec CODEC =
      new RowCodec(new TableSchema(List.of(new Column("id", ColumnType.BIGINT)), "id", List.of()));

  private record Row(byte[] value, long version) {}

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void pagingFindsExactlyTheChangedKeysWhereverPagesEnd(long seed) {
    var random = new Random(seed);
    var original = new TreeMap<byte[], Row>(PageComparison.KEY_ORDER);
    var changed = new TreeMap<byte[], Row>(PageComparison.KEY_ORDER);
    var expectedKeys = new TreeSet<byte[]>(PageComparison.KEY_ORDER);
    int keyCount = 500;
    for (long id = 0; id < keyCount; id++) {
      byte[] key = CODEC.encodeKey(Map.of("id", id));
      var row = new Row(new byte[] {1}, 7);
      original.put(key, row);
      changed.put(key, row);
      if (random.nextInt(10) == 0) {
        expectedKeys.add(key);
        switch (random.nextInt(5)) {
          case 0 -> original.remove(key);
          case 1 -> changed.remove(key);
          case 2 -> changed.put(key, new Row(new byte[] {2}, 7));
          case 3 -> changed.put(key, new Row(row.value, 8));
          default -> changed.put(key, new Row(null, 7));
        }
      }
    }

    var foundKeys = new ArrayList<byte[]>();
    int rowCount = 0;
    byte[] lastKey = null;
    do {
      PageComparison comparison =
          PageComparison.comparePages(
              Map.of(
                  "a",
                  readPage(original, lastKey, random),
                  "b",
                  readPage(original, lastKey, random),
                  "c",
                  readPage(changed, lastKey, random)));
      comparison.differences().forEach(difference -> foundKeys.add(difference.key()));
      rowCount += comparison.rowCount();
      lastKey = comparison.lastKey();
    } while (lastKey != null);

    assertThat(foundKeys).containsExactlyElementsOf(expectedKeys);
    assertThat(rowCount).isEqualTo(keyCount);
  }

  private static RowPage readPage(NavigableMap<byte[], Row> rows, byte[] afterKey, Random random) {
    NavigableMap<byte[], Row> remainder = afterKey == null ? rows : rows.tailMap(afterKey, false);
    List<byte[]> keys = remainder.keySet().stream().limit(1 + random.nextInt(30)).toList();
    var block = new RowBlock.Builder();
    keys.forEach(key -> block.add(key, rows.get(key).value, rows.get(key).version));
    return new RowPage(block.build(), keys.size() == remainder.size() ? null : keys.getLast());
  }
}
