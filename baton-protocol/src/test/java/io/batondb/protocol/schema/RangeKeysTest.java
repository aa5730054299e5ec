package io.batondb.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RangeKeysTest {
  private static final RowCodec CODEC =
      new RowCodec(
          new TableSchema(
              List.of(
                  new Column("step", ColumnType.BIGINT),
                  new Column("parcel", ColumnType.TEXT),
                  new Column("depot", ColumnType.TEXT)),
              "parcel",
              List.of("depot", "step")));
  private static final byte[] KEY = encodeRange(List.of("a\0b"), List.of("c", 7L));

  private static byte[] encodeRange(List<Object> from, List<Object> to) {
    return RangeKeys.encodeRange(CODEC.createRange("p", from, to, false));
  }

  private static RowBlock.Reader readFirstRow(RowBlock rows) {
    RowBlock.Reader row = rows.createReader();
    row.advance();
    return row;
  }

  private static void validateMutation(byte[] key, byte[] value) {
    RowBlock rows = RowBlock.forMutation(key, value);
    CODEC.validate(rows.data(), readFirstRow(rows));
  }

  @Test
  void keyKeepsItsBoundsAndTheHashOfItsRows() {
    byte[] rowKey = CODEC.encodeKey(Map.of("parcel", "p", "depot", "b", "step", 1));

    assertThat(CODEC.decodeDeletedRange(RangeKeys.stampKey(KEY, -1)))
        .isEqualTo(new DeletedRange("p", List.of("a\0b"), List.of("c", 7L)));
    assertThat(CODEC.decodeDeletedRange(encodeRange(List.of(), List.of())))
        .isEqualTo(new DeletedRange("p", List.of(), List.of()));
    assertThat(RowKeys.hashPartitionKey(KEY, 0)).isEqualTo(RowKeys.hashPartitionKey(rowKey, 0));
    assertThat(RangeKeys.decodeRange(KEY).containsKey(rowKey)).isTrue();
  }

  @Test
  void putOfARangeKeyAndALongRangeAreRefused() {
    assertThatThrownBy(() -> validateMutation(KEY, new byte[0])).isInstanceOf(BatonException.class);
    assertThatThrownBy(() -> encodeRange(List.of("a".repeat(1000)), List.of("b".repeat(1000))))
        .hasMessageContaining("limit of 2000");
  }

  @Test
  void damagedKeyIsRefusedOrIsCanonical() {
    var random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      byte[] key =
          Arrays.copyOf(KEY, random.nextBoolean() ? KEY.length : random.nextInt(1, KEY.length + 3));
      key[random.nextInt(key.length)] = (byte) random.nextInt();
      key[0] |= (byte) 0x80;
      try {
        validateMutation(key, null);
      } catch (BatonException refusal) {
        continue;
      }
      DeletedRange range = CODEC.decodeDeletedRange(key);
      assertThat(
              RangeKeys.encodeRange(
                  CODEC.createRange(
                      range.partitionKey(),
                      range.from(),
                      range.excludesFrom(),
                      range.to(),
                      range.includesTo())))
          .isEqualTo(RangeKeys.stampKey(key, 0));
    }
  }

  @Test
  void exportOfARangeDeleteIsAnOrdinaryRow() {
    var rows = new RowBlock.Builder();
    new LostRow(1, ProducerId.Kind.CLIENT, 5, 6, KEY, null, null, 0, null).addTo(rows);
    RowBlock export = rows.build();

    assertThat(RangeKeys.startsWithRangeKey(export)).isFalse();
    assertThat(LostRow.decode(readFirstRow(export)).key()).isEqualTo(KEY);
  }
}
