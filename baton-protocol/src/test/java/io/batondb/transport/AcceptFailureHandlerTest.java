package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.wire.MessageCodec;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class AcceptFailureHandlerTest {
  /**
   * Before the acceptor, the handler would keep it from pausing, and the loop would spin on the
   * failure.
   */
  @Test
  void acceptorStillPausesAfterAFailure() throws Exception {
    try (var runtime = NettyRuntime.create("accept-test", MessageCodec.CLIENT, 0, Map.of())) {
      Channel listener =
          Sockets.createServerBootstrap()
              .group(runtime.getOwnerLoop())
              .childHandler(new ChannelInboundHandlerAdapter())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      boolean accepting =
          listener
              .eventLoop()
              .submit(() -> {
                listener.pipeline().fireExceptionCaught(new IOException("Too many open files"));
                return listener.config().isAutoRead();
              })
              .get();

      assertThat(accepting).isFalse();
      assertThat(listener.pipeline().last()).isInstanceOf(AcceptFailureHandler.class);
    }
  }
}
