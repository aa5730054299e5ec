package io.batondb.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Message;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenRequestsTest {
  private record Receiver(int step) implements Consumer<Message> {
    @Override
    public void accept(Message response) {}
  }

  /** The removed ids include repeated ones, and ones that have not been issued. */
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 2000})
  void requestsBehaveLikeASortedMap(int maxAge) {
    var random = new SplittableRandom(maxAge);
    var requests = new OpenRequests();
    var expectedReceivers = new TreeMap<Long, Consumer<Message>>();
    long lastId = 0;
    for (int step = 1; step <= 200_000; step++) {
      if (random.nextInt(6) == 0) {
        var receiver = new Receiver(step);
        assertThat(requests.addRequest(receiver)).isEqualTo(++lastId);
        expectedReceivers.put(lastId, receiver);
      } else {
        long id = lastId + 1 - random.nextInt(random.nextInt(20) == 0 ? 20 * maxAge : maxAge);
        assertThat(requests.removeRequest(id)).isSameAs(expectedReceivers.remove(id));
      }
      assertThat(requests.isEmpty()).isEqualTo(expectedReceivers.isEmpty());
      if (step % 50_000 == 0) {
        assertThat(requests.removeAllRequests())
            .containsExactlyElementsOf(expectedReceivers.values());
        expectedReceivers.clear();
      }
    }
  }
}
