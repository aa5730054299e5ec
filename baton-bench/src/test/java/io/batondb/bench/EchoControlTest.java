package io.batondb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EchoControlTest {
  @Test
  void everyDueRequestIsMeasured() {
    try (var server = NettyRuntime.create("echo-server", MessageCodec.CLIENT, 1, Map.of())) {
      var control = new EchoControl();
      EchoControl.createCommandLine(control)
          .parseArgs(
              "--clients=41",
              "--rate=400",
              "--warmup=0",
              "--duration=500ms",
              server.listenOnLoopback(EchoControl.RESPONDER),
              server.listenOnLoopback(EchoControl.RESPONDER));
      EchoControl.Report report = control.runClients();
      assertThat(report.requestCount()).isEqualTo(200);
      assertThat(report.latencyMillis().p50()).isPositive();
    }
  }
}
