package io.batondb.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ProcessIdentityTest {
  @Test
  void processThatReusesThePidGetsNoSignal() throws Exception {
    Process process = new ProcessBuilder("cat").start();
    try {
      ProcessIdentity current = ProcessIdentity.find(process.pid()).orElseThrow();
      var earlier = new ProcessIdentity(process.pid(), "another start time");
      assertThat(earlier.isAlive()).isFalse();
      earlier.sendSignal("KILL");
      process.getOutputStream().write(42);
      process.getOutputStream().flush();
      assertThat(process.getInputStream().read()).isEqualTo(42);

      current.sendSignal("KILL");
      process.waitFor();
      assertThat(current.isAlive()).isFalse();
    } finally {
      process.destroyForcibly();
    }
  }
}
