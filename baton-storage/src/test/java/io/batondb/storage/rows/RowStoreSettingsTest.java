package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RowStoreSettingsTest {
  @Test
  void cacheFollowsTheMemoryOutsideTheHeap() {
    assertThat(RowStoreSettings.forMemory(8L << 30, 64L << 30).cacheBytes())
        .isBetween(22L << 30, 23L << 30);
    assertThat(RowStoreSettings.forMemory(1L << 30, 2560L << 20).cacheBytes())
        .isBetween(600L << 20, 620L << 20);
    assertThat(RowStoreSettings.forMemory(256 << 20, 200 << 20).cacheBytes()).isEqualTo(64 << 20);
  }
}
