package io.batondb.storage.log;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Reports the first failure of any of the log's threads, and stops all later work. */
final class FailureLatch {
  interface IoTask {
    void run() throws IOException;
  }

  private final Consumer<Throwable> onFatal;
  private final AtomicBoolean failed = new AtomicBoolean();

  FailureLatch(Consumer<Throwable> onFatal) {
    this.onFatal = onFatal;
  }

  boolean hasFailed() {
    return failed.get();
  }

  /** Runs {@code task} unless an earlier one has failed. */
  void runTask(IoTask task) {
    try {
      if (!hasFailed()) {
        task.run();
      }
    } catch (Throwable e) {
      if (failed.compareAndSet(false, true)) {
        // onFatal may close the log, which waits for the failing thread.
        Thread.ofPlatform().name("wal-fatal").start(() -> onFatal.accept(e));
      }
    }
  }
}
