package io.batondb.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Json;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeJsonTest {
  private static final RowCodec CODEC =
      new RowCodec(
          new TableSchema(
              List.of(
                  new Column("k", ColumnType.TEXT),
                  new Column("n", ColumnType.INT),
                  new Column("t", ColumnType.TEXT)),
              "k",
              List.of("n", "t")));

  private static void assertRoundTrip(List<Object> after, List<Object> through, String expected) {
    byte[] key = RangeKeys.encodeRange(CODEC.createRange("p", after, true, through, true));
    String json = Json.MAPPER.writeValueAsString(RangeJson.formatFields(CODEC, key));

    assertThat(json).isEqualTo(expected.replace('\'', '"'));
    assertThat(RangeJson.parseKey(CODEC, Json.MAPPER.readTree(json))).isEqualTo(key);
  }

  @Test
  void exclusiveStartAndInclusiveEndAreNamedUnlessANextValueStandsForThem() {
    assertRoundTrip(
        List.of(1, "a"), List.of(1, "b"), "{'row':{'k':'p'},'after':[1,'a'],'through':[1,'b']}");
    assertRoundTrip(List.of(1), List.of(5), "{'row':{'k':'p'},'from':[2],'to':[6]}");
  }
}
