package io.batondb.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PendingSaveTest {
  private static final int STATE_BYTES = 100;

  private final PendingSave save = new PendingSave();
  private final List<FakeSource> sources =
      List.of(new FakeSource(0), new FakeSource(1), new FakeSource(2));
  private final Map<Integer, byte[]> states = new TreeMap<>();

  private static final class FakeSource implements PendingSave.Source {
    final int stateKey;
    byte appliedIndex = 1;
    byte savedIndex;
    long dropCount;
    int encodeCount;

    FakeSource(int stateKey) {
      this.stateKey = stateKey;
    }

    @Override
    public Runnable prepareSave(Map<Integer, byte[]> states) {
      byte index = appliedIndex;
      var state = new byte[STATE_BYTES];
      Arrays.fill(state, index);
      states.put(stateKey, state);
      encodeCount++;
      return () -> savedIndex = index;
    }

    @Override
    public long getDropCount() {
      return dropCount;
    }
  }

  @Test
  void encodingStopsAtMaxBytesAndResumes() {
    assertThat(save.encodeStates(sources, STATE_BYTES + 1)).isFalse();
    assertThat(sources).extracting(source -> source.encodeCount).containsExactly(1, 1, 0);

    assertThat(save.encodeStates(sources, STATE_BYTES + 1)).isTrue();
    save.collectStates(sources, states);

    assertThat(sources).extracting(source -> source.encodeCount).containsExactly(1, 1, 1);
    assertThat(states).containsOnlyKeys(0, 1, 2);
  }

  @Test
  void onlyAStateThatPrecedesADropIsEncodedAgain() {
    assertThat(save.encodeStates(sources, Long.MAX_VALUE)).isTrue();
    sources.forEach(source -> source.appliedIndex = 2);
    sources.get(1).dropCount++;

    save.collectStates(sources, states).forEach(Runnable::run);

    assertThat(states.values()).extracting(state -> (int) state[0]).containsExactly(1, 2, 1);
    assertThat(sources).extracting(source -> (int) source.savedIndex).containsExactly(1, 2, 1);
  }

  @Test
  void removedSourceIsOmittedAndAddedSourceIsIncluded() {
    assertThat(save.encodeStates(sources.subList(0, 2), Long.MAX_VALUE)).isTrue();

    save.collectStates(sources.subList(1, 3), states).forEach(Runnable::run);

    assertThat(states).containsOnlyKeys(1, 2);
    assertThat(sources).extracting(source -> (int) source.savedIndex).containsExactly(0, 1, 1);
  }
}
