package io.batondb.server.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.util.Native;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ThreadedCodecPoolTest {
  private static final int LARGE_BYTES = 16 << 10;

  private final BlockingQueue<Runnable> ownerTasks = new LinkedBlockingQueue<>();
  @AutoClose private final ThreadedCodecPool pool = new ThreadedCodecPool(ownerTasks::add);

  @Test
  void smallWorkRunsInsideTheCall() {
    var threads = new ArrayList<Thread>();
    pool.submit(100, Thread::currentThread, threads::add);
    assertThat(threads).containsExactly(Thread.currentThread());
  }

  @Test
  void largeWorkRunsOnOtherThreads() throws InterruptedException {
    var threads = new ArrayList<Thread>();
    for (int index = 0; index < 100; index++) {
      pool.submit(LARGE_BYTES, Thread::currentThread, threads::add);
    }
    while (threads.size() < 100) {
      ownerTasks.take().run();
    }
    assertThat(threads).doesNotContain(Thread.currentThread());
  }

  @Test
  void failureIsThrownOnTheOwner() throws InterruptedException {
    pool.submit(LARGE_BYTES, () -> Integer.parseInt("text"), _ -> {});
    ownerTasks.take().run();
    assertThatThrownBy(ownerTasks.take()::run).isInstanceOf(NumberFormatException.class);
  }

  @Test
  void nativeLibraryIsLoadedBeforeTheFirstRecord() {
    new ThreadedCodecPool(Runnable::run).close();
    assertThat(Native.isLoaded()).isTrue();
  }
}
