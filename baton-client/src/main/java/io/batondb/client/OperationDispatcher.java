package io.batondb.client;

import io.batondb.producer.WriteTracer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.OutcomeUnknownException;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves operations from any thread to the client's event loop, and bounds the memory of the
 * unfinished ones. Thread-safe.
 */
final class OperationDispatcher {
  /** A call of the {@link ClientCore} whose arguments take {@code byteCount} bytes. */
  record Operation<T>(long byteCount, Supplier<CompletableFuture<T>> body) {}

  private final EventLoop loop;
  private final long maxBufferBytes;
  private final @Nullable WriteTracer tracer;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private volatile boolean closed;

  OperationDispatcher(EventLoop loop, long maxBufferBytes, @Nullable WriteTracer tracer) {
    this.tracer = tracer;
    this.loop = loop;
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Starts {@code operation}, or fails it with OVERLOADED if the buffer is full. */
  <T> CompletableFuture<T> submit(Operation<T> operation) {
    return admitOperation(operation, maxBufferBytes);
  }

  /**
   * Runs {@code operation} and waits for it. The number of threads bounds such calls, so a full
   * buffer does not refuse them.
   */
  <T> T call(Operation<T> operation) {
    if (loop.inEventLoop()) {
      throw new IllegalStateException(
          "a blocking call on the client's event loop would deadlock; in a callback, use the Async method");
    }
    try {
      return admitOperation(operation, Long.MAX_VALUE).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OutcomeUnknownException("the thread was interrupted, and the operation continues");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof BatonException failure
          ? copyException(failure)
          : new IllegalStateException(e.getCause());
    }
  }

  /** Returns a copy with the caller's stack trace. The operations of a batch share the original. */
  private static BatonException copyException(BatonException failure) {
    return failure instanceof OutcomeUnknownException
        ? new OutcomeUnknownException(failure.getMessage())
        : new BatonException(failure.getCode(), failure.getMessage());
  }

  /**
   * Refuses later operations, and returns a future that completes once the earlier ones have ended.
   */
  CompletableFuture<?> close() {
    closed = true;
    releaseBytes(0);
    return drained;
  }

  /** Runs {@code task} on the event loop, inside this call if that is the current thread. */
  void runOnLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private <T> CompletableFuture<T> admitOperation(Operation<T> operation, long limitBytes) {
    var result = new CompletableFuture<T>();
    // Reserving before the check of closed means that close() cannot miss this operation.
    long usedBytes = bufferedBytes.getAndAdd(operation.byteCount());
    try {
      validateAdmission(usedBytes, limitBytes);
      if (tracer == null || loop.inEventLoop()) {
        runOnLoop(() -> startOperation(operation, result));
      } else {
        dispatchTimed(tracer, operation, result);
      }
    } catch (BatonException e) {
      finishOperation(operation, result, null, e);
    } catch (RejectedExecutionException e) {
      finishOperation(
          operation,
          result,
          null,
          new BatonException(ErrorCode.UNAVAILABLE, "the client's runtime is closed"));
    }
    return result;
  }

  private <T> void dispatchTimed(
      WriteTracer writeTracer, Operation<T> operation, CompletableFuture<T> result) {
    long calledAtNanos = System.nanoTime();
    loop.execute(() -> {
      writeTracer.setDispatchDelayNanos(System.nanoTime() - calledAtNanos);
      startOperation(operation, result);
      writeTracer.setDispatchDelayNanos(0);
    });
  }

  private void validateAdmission(long usedBytes, long limitBytes) {
    if (closed) {
      throw new BatonException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
    if (usedBytes >= limitBytes) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "the client's buffer is full: bufferedBytes=%d, maxBufferBytes=%d; wait for earlier operations"
              .formatted(usedBytes, limitBytes));
    }
  }

  private <T> void startOperation(Operation<T> operation, CompletableFuture<T> result) {
    try {
      operation
          .body()
          .get()
          .whenComplete((value, failure) -> finishOperation(operation, result, value, failure));
    } catch (RuntimeException e) {
      finishOperation(operation, result, null, e);
    }
  }

  private <T> void finishOperation(
      Operation<T> operation,
      CompletableFuture<T> result,
      @Nullable T value,
      @Nullable Throwable failure) {
    // The result's callback may need the buffer space for its next operation.
    releaseBytes(operation.byteCount());
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(Futures.unwrapFailure(failure));
    }
  }

  private void releaseBytes(long byteCount) {
    if (bufferedBytes.addAndGet(-byteCount) == 0 && closed) {
      drained.complete(true);
    }
  }
}
