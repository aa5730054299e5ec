package io.batondb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.transport.TransportSecurity;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class WarmUpTest {
  @Test
  void warmUpCompletesItsSwitchovers(@TempDir Path directory) throws Exception {
    assertThat(WarmUp.runWorkload(directory, 3000, TransportSecurity.LOOPBACK_ONLY))
        .isEqualTo(WarmUp.SWITCHOVER_COUNT + 1);
  }
}
