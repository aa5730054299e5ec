package io.batondb.core.partition.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PendingCheckpointTest {
  private static final int STATE_BYTES = 100;

  private final PendingCheckpoint checkpoint = new PendingCheckpoint();
  private final List<FakeSource> sources =
      List.of(new FakeSource(0), new FakeSource(1), new FakeSource(2));
  private final Map<Integer, byte[]> states = new TreeMap<>();

  private static final class FakeSource implements PendingCheckpoint.Source {
    final int stateKey;
    byte appliedIndex = 1;
    byte checkpointedIndex;
    long dropCount;
    int encodeCount;

    FakeSource(int stateKey) {
      this.stateKey = stateKey;
    }

    @Override
    public Runnable prepareCheckpoint(Map<Integer, byte[]> states) {
      byte index = appliedIndex;
      var state = new byte[STATE_BYTES];
      Arrays.fill(state, index);
      states.put(stateKey, state);
      encodeCount++;
      return () -> checkpointedIndex = index;
    }

    @Override
    public long getDropCount() {
      return dropCount;
    }
  }

  @Test
  void encodingStopsAtMaxBytesAndResumes() {
    assertThat(checkpoint.encodeStates(sources, STATE_BYTES + 1)).isFalse();
    assertThat(sources).extracting(source -> source.encodeCount).containsExactly(1, 1, 0);

    assertThat(checkpoint.encodeStates(sources, STATE_BYTES + 1)).isTrue();
    checkpoint.collectStates(sources, states);

    assertThat(sources).extracting(source -> source.encodeCount).containsExactly(1, 1, 1);
    assertThat(states).containsOnlyKeys(0, 1, 2);
  }

  @Test
  void onlyAStateThatPrecedesADropIsEncodedAgain() {
    assertThat(checkpoint.encodeStates(sources, Long.MAX_VALUE)).isTrue();
    sources.forEach(source -> source.appliedIndex = 2);
    sources.get(1).dropCount++;

    checkpoint.collectStates(sources, states).forEach(Runnable::run);

    assertThat(states.values()).extracting(state -> (int) state[0]).containsExactly(1, 2, 1);
    assertThat(sources)
        .extracting(source -> (int) source.checkpointedIndex)
        .containsExactly(1, 2, 1);
  }

  @Test
  void removedSourceIsOmittedAndAddedSourceIsIncluded() {
    assertThat(checkpoint.encodeStates(sources.subList(0, 2), Long.MAX_VALUE)).isTrue();

    checkpoint.collectStates(sources.subList(1, 3), states).forEach(Runnable::run);

    assertThat(states).containsOnlyKeys(1, 2);
    assertThat(sources)
        .extracting(source -> (int) source.checkpointedIndex)
        .containsExactly(0, 1, 1);
  }
}
