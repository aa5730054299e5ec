package io.batondb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.TableSchema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SalvageLineTest {
  private static final RowCodec CODEC =
      new RowCodec(
          new TableSchema(
              List.of(
                  new Column("id", ColumnType.BIGINT),
                  new Column("name", ColumnType.TEXT),
                  new Column("weight", ColumnType.DOUBLE),
                  new Column("data", ColumnType.BLOB)),
              "id",
              List.of("name")));
  private static final List<Double> SPECIAL_WEIGHTS =
      List.of(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, Double.MAX_VALUE);

  @Test
  void everyRowAndDeleteIsParsedAsItWasFormatted() {
    var random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      var data = new byte[random.nextInt(8)];
      random.nextBytes(data);
      double weight =
          index < SPECIAL_WEIGHTS.size()
              ? SPECIAL_WEIGHTS.get(index)
              : Math.scalb(random.nextGaussian(), random.nextInt(-1000, 1000));
      String name = new String(data, StandardCharsets.ISO_8859_1);
      Map<String, ?> row =
          Map.of("id", random.nextLong(), "name", name, "weight", weight, "data", data);
      var line =
          new SalvageLine(
              CODEC.encodeKey(row),
              index % 7 == 6 ? null : CODEC.encodeValue(row),
              random.nextLong(1, Long.MAX_VALUE));

      String text = line.format(CODEC);

      assertThat(text).hasLineCount(1);
      assertThat(SalvageLine.parse(text, CODEC))
          .as(text)
          .usingRecursiveComparison()
          .isEqualTo(line);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "{'id':1,'name':'a'}",
        "{'$version':0,'id':1,'name':'a'}",
        "{'$version':1.5,'id':1,'name':'a'}",
        "{'$version':1,'id':1}",
        "{'$version':1,'id':1,'name':'a'",
        "{'$version':1,'id':1,'name':'a'}{'$version':1,'id':2,'name':'a'}",
        "{'$version':1,'$delete':true}",
        "{'$version':1,'$delete':{'id':1,'name':'a'},'id':1,'name':'a'}"
      })
  void invalidLineIsRefused(String line) {
    assertThatThrownBy(() -> SalvageLine.parse(line.replace('\'', '"'), CODEC))
        .isInstanceOf(BatonException.class);
  }

  @Test
  void fileIsRecognizedByItsFirstField(@TempDir Path directory) throws IOException {
    Path compressed = directory.resolve("rows.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write("{\"$version\":1,\"id\":1}".getBytes(StandardCharsets.UTF_8));
    }

    assertThat(SalvageLine.startsFile(compressed)).isTrue();
    assertThat(SalvageLine.startsFile(Files.writeString(directory.resolve("rows"), "{\"id\":1}")))
        .isFalse();
  }
}
