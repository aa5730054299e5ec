package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdSetTest {
  @ParameterizedTest(name = "idDistance={0}")
  @ValueSource(longs = {1, 7, 64, (1L << 32) + 1})
  void randomChangesMatchASortedSet(long idDistance) {
    var random = new SplittableRandom(idDistance);
    var expected = new TreeSet<Long>();
    var actual = new IdSet();
    for (int step = 0; step < 3000; step++) {
      long id = random.nextInt(-10, 100) * idDistance;
      assertThat(actual.containsId(id)).isEqualTo(expected.contains(id));
      if (random.nextBoolean()) {
        assertThat(actual.add(id)).isEqualTo(expected.add(id));
      } else {
        assertThat(actual.remove(id)).isEqualTo(expected.remove(id));
      }
      assertThat(actual.stream().toList()).isEqualTo(expected.stream().toList());
    }
    expected.forEach(actual::remove);
    assertThat(actual.isEmpty()).isTrue();
  }
}
