package io.batondb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linux's TCP options that limit the retransmission backoff. See journal/socket-cost.md. */
final class SocketTuning {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketTuning.class);
  private static final int IPPROTO_TCP = 6;

  /** With under four packets in flight, the first six retransmissions have no backoff. */
  static final IntegerUnixChannelOption LINEAR_TIMEOUTS =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", IPPROTO_TCP, 16);

  /** Since Linux 6.15. The default is two minutes, and the minimum one second. */
  private static final IntegerUnixChannelOption MAX_TIMEOUT_MILLIS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  /** An option is removed once the kernel has refused it. */
  private static final Map<IntegerUnixChannelOption, Integer> VALUES =
      new ConcurrentHashMap<>(Map.of(LINEAR_TIMEOUTS, 1, MAX_TIMEOUT_MILLIS, 1000));

  private SocketTuning() {}

  static void setOptions(Channel socket) {
    VALUES.forEach((option, value) -> {
      try {
        socket.config().setOption(option, value);
      } catch (ChannelException e) {
        VALUES.remove(option);
        LOGGER.debug("the kernel does not support option={}: {}", option, e.toString());
      }
    });
  }
}
