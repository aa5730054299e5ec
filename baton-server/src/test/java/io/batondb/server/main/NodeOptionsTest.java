package io.batondb.server.main;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class NodeOptionsTest {
  /** Stops like a node whose fsync never returns. */
  public static final class HungNode {
    private HungNode() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread mainThread = Thread.currentThread();
      Thread.ofPlatform()
          .start(() -> {
            while (mainThread.getState() != Thread.State.WAITING) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            System.out.println("running");
          });
      NodeOptions.awaitShutdown(() -> {}, new Semaphore(0)::acquireUninterruptibly);
    }
  }

  @Test
  void nodeThatCannotStopHaltsAfterSigterm() throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                HungNode.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(node.inputReader().readLine()).isEqualTo("running");

      node.destroy();

      assertThat(node.waitFor(30, TimeUnit.SECONDS)).as("the process has exited").isTrue();
      assertThat(node.exitValue()).isEqualTo(1);
    } finally {
      node.destroyForcibly();
    }
  }
}
