package io.batondb.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.schema.RowBlock;
import org.junit.jupiter.api.Test;

final class LostRowTest {
  private static RowBlock.Reader readFirstRow(RowBlock.Builder rows) {
    RowBlock.Reader reader = rows.build().createReader();
    assertThat(reader.advance()).isTrue();
    return reader;
  }

  private static RowBlock.Reader exportRow(LostRow row) {
    var rows = new RowBlock.Builder();
    row.addTo(rows);
    return readFirstRow(rows);
  }

  @Test
  void exportFromTheLogOutranksThatFromTheRowStore() {
    byte[] key = LostRow.createMarkerKey(0, 1);
    var storedRows = new RowBlock.Builder();
    storedRows.add(key, null, 7);

    RowBlock.Reader fromStore =
        exportRow(LostRow.forStoredRow(1, 24, readFirstRow(storedRows), null));
    RowBlock.Reader fromLog =
        exportRow(new LostRow(1, ProducerId.Kind.CLIENT, 24, 7, key, null, null, 0, null));

    assertThat(fromLog.copyKey()).isEqualTo(fromStore.copyKey());
    assertThat(fromLog.getVersion(RowBlock.NO_VERSION))
        .isGreaterThan(fromStore.getVersion(RowBlock.NO_VERSION));
  }
}
