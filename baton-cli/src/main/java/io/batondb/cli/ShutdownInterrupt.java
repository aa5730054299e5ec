package io.batondb.cli;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * While open, turns SIGINT and SIGTERM into an interrupt of the opening thread, and delays the exit
 * until that thread closes it.
 */
public final class ShutdownInterrupt implements AutoCloseable {
  private static final long CLEANUP_TIMEOUT_SECONDS = 30;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final Thread hook;

  public ShutdownInterrupt() {
    Thread owner = Thread.currentThread();
    hook =
        new Thread(
            () -> {
              owner.interrupt();
              closed.completeOnTimeout(false, CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
            },
            "baton-shutdown");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void close() {
    closed.complete(true);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The JVM is exiting, and the hook has run.
    }
  }
}
