package io.batondb.core.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.partition.stream.EncodedState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointPartsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void commitsEachPartOnceAndDeletesItWhenItIsUnused(long seed) {
    var random = new SplittableRandom(seed);
    var checkpointParts = new CheckpointParts(7);
    var parts = new ArrayList<>(List.of(new byte[1]));
    var durable = new HashMap<Integer, byte[]>();
    for (int step = 0; step < 500; step++) {
      parts.subList(1, parts.size()).removeIf(_ -> random.nextInt(10) == 0);
      // A cut state shares parts with its partition's state.
      parts.addAll(Collections.nCopies(random.nextInt(3), new byte[2 + step]));
      var states = new HashMap<Integer, byte[]>();
      ByteBuf output = Unpooled.buffer();
      Runnable onDurable =
          checkpointParts.prepareCheckpoint(new EncodedState(parts), output, states);
      if (random.nextInt(4) == 0) {
        continue; // The encoding is discarded and repeated.
      }
      assertThat(states.values()).noneMatch(durable::containsValue);
      durable.putAll(states);
      durable.values().removeIf(part -> part.length == 0);
      onDurable.run();

      List<Integer> keys =
          checkpointParts.readSlots(output).stream()
              .map(checkpointParts.listStateKeys()::get)
              .toList();
      assertThat(durable.keySet()).isEqualTo(Set.copyOf(keys));
      assertThat(keys.stream().map(durable::get).toList())
          .isEqualTo(parts.subList(1, parts.size()));
    }
  }
}
