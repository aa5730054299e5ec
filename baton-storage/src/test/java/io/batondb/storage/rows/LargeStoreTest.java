package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.batondb.protocol.schema.RowKeys;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only a store with many or old files would otherwise show. */
final class LargeStoreTest {
  @TempDir Path directory;

  @Test
  void filesOfASnapshotThatArrivesInKeyOrderAreMerged() throws IOException {
    int flushCount = RocksOptions.MIN_MERGE_WIDTH + 2;
    List<Integer> partitionKeys =
        IntStream.range(0, flushCount)
            .boxed()
            .sorted(
                Comparator.comparing(
                    key -> RowKeys.hashPartitionKey(StoreDriver.createPrefix(key), 0),
                    Long::compareUnsigned))
            .toList();
    try (var driver = new StoreDriver(directory, 1 << 20)) {
      for (int partitionKey : partitionKeys) {
        driver.getStore().write(0, TestRows.createRows(partitionKey, 0, 100, 100));
        driver.checkpointStates(Map.of());
      }

      driver.runUntil(() -> {
        driver.checkpointStates(Map.of());
        return TestRows.listTableFiles(directory).stream()
                .filter(file -> file.length() > 10_000)
                .count()
            <= 3;
      });

      assertThat(driver.readPage(0, TestRows.SCAN).rows().rowCount()).isEqualTo(flushCount * 100);
    }
  }

  @Test
  void rocksDbRewritesNoFileForItsAgeAndOpensFilesUpToHalfOfTheLimit() throws IOException {
    new StoreDriver(directory, 1 << 20).close();
    long limit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();

    try (Stream<Path> files = Files.list(directory)) {
      Path options =
          files
              .filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
              .findAny()
              .orElseThrow();
      assertThat(Files.readAllLines(options))
          .map(String::strip)
          .contains("ttl=0", "periodic_compaction_seconds=0", "max_open_files=" + limit / 2);
    }
  }
}
