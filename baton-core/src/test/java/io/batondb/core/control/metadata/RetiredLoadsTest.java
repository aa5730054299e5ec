package io.batondb.core.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.ProducerId;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RetiredLoadsTest {
  private final Map<String, RetiredLoads> shards = new HashMap<>();

  private static Stream<ProducerId> generateLoads(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> ProducerId.forLoad(1, prefix + index));
  }

  private RetiredLoads getShard(ProducerId load) {
    return shards.getOrDefault(RetiredLoads.getPath(load), RetiredLoads.EMPTY);
  }

  @Test
  @Tag("extended")
  void millionLoadsTakeEightMebibytesAndLeaveNewIdsUsable() {
    generateLoads("old", 1_000_000)
        .forEach(load -> shards.put(RetiredLoads.getPath(load), getShard(load).withLoad(load)));

    assertThat(shards.values().stream().mapToLong(shard -> shard.bits().length).sum())
        .isLessThanOrEqualTo(8 << 20);
    assertThat(generateLoads("old", 100_000).filter(load -> !getShard(load).mayContain(load)))
        .isEmpty();
    assertThat(generateLoads("new", 100_000).filter(load -> getShard(load).mayContain(load)))
        .isEmpty();
  }
}
