package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class FlushPacerTest {
  private static final double LARGE_BACKLOG = 2;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final AtomicLong clockNanos = new AtomicLong();

  @AutoClose
  private final Workers workers =
      new Workers(Runnable::run, failures::add, new StoreDirectory(Path.of("rows")));

  private final FlushPacer pacer = new FlushPacer(workers, clockNanos::get);

  @Test
  void smallBacklogRunsTasksOnTheCallingThread() throws InterruptedException {
    var threads = new ArrayList<Thread>();
    pacer.runTasks(Collections.nCopies(3, () -> threads.add(Thread.currentThread())));
    assertThat(threads).hasSize(3).containsOnly(Thread.currentThread());
  }

  @Test
  void backlogThatGrowsDuringAFlushRunsTheRemainingTasksConcurrently() throws InterruptedException {
    var started = new CountDownLatch(2);
    var finishedCount = new AtomicInteger();
    Workers.Task task =
        () -> {
          started.countDown();
          started.await();
          finishedCount.incrementAndGet();
        };
    pacer.runTasks(List.of(() -> pacer.setBacklog(LARGE_BACKLOG), task, task));
    assertThat(finishedCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, LARGE_BACKLOG})
  void failureStopsTheWorkersBeforeTheCallReturns(double backlog) throws InterruptedException {
    var failure = new IOException("no space left");
    Workers.Task task =
        () -> {
          throw failure;
        };
    pacer.setBacklog(backlog);
    pacer.runTasks(List.of(() -> {}, task, task));
    assertThat(workers.isStopped()).isTrue();
    assertThat(failures).singleElement().extracting(Throwable::getCause).isSameAs(failure);
  }

  @Test
  void processPauseDuringATaskDoesNotDelayTheNextTask() throws InterruptedException {
    Workers.Task pausedTask = () -> clockNanos.addAndGet(Duration.ofHours(1).toNanos());
    pacer.runTasks(List.of(pausedTask, pausedTask));
    assertThat(Duration.ofNanos(clockNanos.get())).hasHours(2);
  }
}
