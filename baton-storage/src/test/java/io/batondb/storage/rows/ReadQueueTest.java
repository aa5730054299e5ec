package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadQueueTest {
  private static final int BUFFER_BYTES = 1 << 20;

  @TempDir Path directory;

  @Test
  void exceptionOfAReaderFailsOnlyItsRead() throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      driver.getStore().write(0, TestRows.createRows(1, 0, 1, 10));
      var prefix = new byte[Short.BYTES + 0xffff];
      Arrays.fill(prefix, (byte) 0xff);
      var query =
          new RowQuery(TestRows.TABLE_ID, new RowRange(prefix, null, null, false), 1, false);
      assertThat(driver.findPage(0, query)).isEmpty();

      var salvage =
          new SalvageQuery(TestRows.TABLE_ID, new byte[Long.BYTES], new byte[0], Retention.NONE);
      SalvagePage page =
          driver.awaitResult(callback -> driver.getStore().salvagePage(0, salvage, callback));
      assertThat(page.gapKey()).isEqualTo(salvage.fromKey());
      assertThat(driver.readPage(0, TestRows.SCAN).rows().rowCount()).isOne();
    }
  }

  @Test
  void flushedBuffersCountAsOverloadWhileAReadRetainsThem() throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      driver.getStore().write(0, TestRows.createRows(1, 0, 1, 10));
      driver.readPageDuring(
          0,
          TestRows.createLookup(1, 1, false),
          () -> {
            driver.getStore().write(0, TestRows.createRows(2, 0, 8, BUFFER_BYTES / 2));
            driver.checkpointStates(Map.of());
            assertThat(driver.getStore().isOverloaded()).isTrue();
          });
      assertThat(driver.getStore().isOverloaded()).isFalse();
    }
  }
}
