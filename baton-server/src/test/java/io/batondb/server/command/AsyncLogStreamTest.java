package io.batondb.server.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AsyncLogStreamTest {
  private final CompletableFuture<Boolean> blocked = new CompletableFuture<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final ByteArrayOutputStream output =
      new ByteArrayOutputStream() {
        @Override
        public void flush() {
          blocked.complete(true);
          released.join();
        }
      };
  private final AsyncLogStream stream = new AsyncLogStream(new PrintStream(output, false, UTF_8));
  private final PrintStream log = new PrintStream(stream, true, UTF_8);
  private final Thread writer = stream.startWriter();

  @AfterEach
  void stopWriter() {
    released.complete(true);
    writer.interrupt();
  }

  @Test
  void blockedTargetDelaysNoCallerAndOverflowIsReportedInOrder() {
    log.print("first ");
    blocked.join();
    log.print("second");
    log.writeBytes(new byte[AsyncLogStream.MAX_BUFFER_BYTES]);

    released.complete(true);
    stream.beginExit();
    log.print("last");

    assertThat(output.toString(UTF_8))
        .startsWith("first second")
        .contains("droppedByteCount=" + AsyncLogStream.MAX_BUFFER_BYTES)
        .doesNotContain("\0")
        .endsWith("last");
  }

  @Test
  void exitContinuesWhileTheTargetIsBlocked() {
    log.print("first");
    blocked.join();
    log.print("second");

    stream.beginExit();

    assertThat(output.toString(UTF_8)).isEqualTo("first");
  }
}
