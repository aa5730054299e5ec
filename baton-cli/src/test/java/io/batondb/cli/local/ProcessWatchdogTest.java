package io.batondb.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.Polling;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProcessWatchdogTest {
  /** Starts a child that is paused and has a watchdog, prints its pid, and waits. */
  static final class Parent {
    private Parent() {}

    public static void main(String[] arguments) throws Exception {
      Process child = new ProcessBuilder("sleep", "600").start();
      ProcessWatchdog.killOnExit(child);
      ProcessIdentity.find(child.pid()).orElseThrow().sendSignal("STOP");
      System.out.println(child.pid());
      child.waitFor();
    }
  }

  @Test
  void pausedChildEndsWhenItsParentIsKilled() throws Exception {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Parent.class.getName())
            .start();
    ProcessWatchdog.killOnExit(parent);
    long pid = Long.parseLong(parent.inputReader().readLine());
    ProcessIdentity child = ProcessIdentity.find(pid).orElseThrow();

    parent.destroyForcibly();

    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> !child.isAlive())).isTrue();
  }
}
