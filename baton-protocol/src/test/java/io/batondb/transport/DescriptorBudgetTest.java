package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescriptorBudgetTest {
  private static final int MAX_COUNT = 1024;
  private static final int FILE_COUNT = 700;

  private long maxCount = MAX_COUNT;
  private final List<Channel> sockets = new ArrayList<>();
  private final DescriptorBudget budget =
      new DescriptorBudget(
          () -> maxCount, () -> FILE_COUNT + sockets.stream().filter(Channel::isOpen).count());
  private final EmbeddedChannel listener = new EmbeddedChannel(budget);

  private boolean acceptSocket() {
    var socket = new EmbeddedChannel();
    sockets.add(socket);
    listener.writeInbound(socket);
    if (listener.readInbound() == null) {
      socket.close();
    }
    return socket.isOpen();
  }

  @Test
  void clientsAreRefusedBeforeServersAndBothBeforeTheLimit() {
    for (int openCount = FILE_COUNT + 1; openCount <= MAX_COUNT; openCount++) {
      assertThat(acceptSocket()).isEqualTo(openCount <= MAX_COUNT - 128);
      assertThat(budget.findClientRefusal() == null).isEqualTo(openCount <= MAX_COUNT - 256);
    }
    sockets.forEach(Channel::close);
    assertThat(acceptSocket()).isTrue();
    assertThat(budget.findClientRefusal()).isNull();
  }

  @Test
  void loweredLimitAppliesAtOnce() {
    assertThat(acceptSocket()).isTrue();
    maxCount = FILE_COUNT + 10;
    assertThat(acceptSocket()).isFalse();
  }
}
