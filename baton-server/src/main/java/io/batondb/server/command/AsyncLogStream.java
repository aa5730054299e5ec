package io.batondb.server.command;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes standard error on a thread of its own, so that a slow disk or a full pipe never blocks a
 * thread that logs. Output beyond the buffer is dropped, and its size is logged.
 */
public final class AsyncLogStream extends OutputStream {
  static final int MAX_BUFFER_BYTES = 4 << 20;
  private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static volatile @Nullable AsyncLogStream standardError;

  private final PrintStream target;
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long droppedByteCount;
  private boolean idle = true;
  private @Nullable Long exitDeadlineNanos;

  AsyncLogStream(PrintStream target) {
    this.target = target;
  }

  /** Replaces {@link System#err}. */
  public static void installAsStandardError() {
    var stream = new AsyncLogStream(System.err);
    stream.startWriter();
    standardError = stream;
    System.setErr(new PrintStream(stream, true, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(stream::beginExit, "log-drain"));
  }

  /** Waits up to 2 s for the buffered output, and then calls {@link Runtime#halt}. */
  public static void haltProcess(int exitStatus) {
    try {
      AsyncLogStream stream = standardError;
      if (stream != null) {
        stream.beginExit();
      }
    } finally {
      Runtime.getRuntime().halt(exitStatus);
    }
  }

  Thread startWriter() {
    return Thread.ofPlatform().name("log-writer").daemon().start(this::writeBuffers);
  }

  /** Drains the buffer. For 2 s, each {@link #flush} does so too, for other shutdown hooks. */
  synchronized void beginExit() {
    exitDeadlineNanos = System.nanoTime() + EXIT_TIMEOUT_NANOS;
    flush();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedByteCount > 0 || length > MAX_BUFFER_BYTES - buffer.size()) {
      droppedByteCount += length;
    } else {
      buffer.write(bytes, offset, length);
    }
    idle = false;
    notifyAll();
  }

  @Override
  public synchronized void flush() {
    try {
      while (!idle && exitDeadlineNanos != null && exitDeadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, exitDeadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeBuffers() {
    try {
      while (true) {
        target.writeBytes(takeBuffer());
        target.flush();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takeBuffer() throws InterruptedException {
    while (buffer.size() == 0 && droppedByteCount == 0) {
      idle = true;
      notifyAll();
      wait();
    }
    if (droppedByteCount > 0) {
      buffer.writeBytes(
          "%nWARN standard error was blocked, and droppedByteCount=%d of the log are missing; check the log's disk or reader%n"
              .formatted(droppedByteCount)
              .getBytes(StandardCharsets.UTF_8));
      droppedByteCount = 0;
    }
    byte[] bytes = buffer.toByteArray();
    buffer = new ByteArrayOutputStream();
    return bytes;
  }
}
