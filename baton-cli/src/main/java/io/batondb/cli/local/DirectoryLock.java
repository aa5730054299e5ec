package io.batondb.cli.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** Serializes the changes to one deployment, among threads and among processes. Not reentrant. */
final class DirectoryLock {
  /** A JVM may hold only one lock on a file, so its threads queue here first. */
  private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

  /** Work that needs the lock. */
  @FunctionalInterface
  interface Action<T> {
    T run() throws IOException, InterruptedException;
  }

  private DirectoryLock() {}

  static <T> T runLocked(Path directory, Action<T> action)
      throws IOException, InterruptedException {
    ReentrantLock threadLock =
        THREAD_LOCKS.computeIfAbsent(directory.toRealPath(), _ -> new ReentrantLock());
    threadLock.lockInterruptibly();
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("deployment.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      channel.lock();
      return action.run();
    } finally {
      threadLock.unlock();
    }
  }
}
