package io.batondb.verification.simulation.workload;

import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.producer.PathChoice;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An application that uses the client library: pipelined puts and deletes, and strong and stale
 * reads.
 */
public final class ClientWorkload extends Workload {
  private static final int MAX_PENDING_COUNT = 48;

  private final ClientCore client;
  private final Writer writer;

  /**
   * Creates a client. With {@link WritePath#INBOUND} it only writes, since the history describes
   * the pair.
   */
  public ClientWorkload(
      WorkloadContext context,
      Machine machine,
      WritePath path,
      PathChoice pathChoice,
      Duration timeout) {
    super(context, machine);
    client = new ClientCore(context.target().startClientRouter(getProcess(), pathChoice), timeout);
    writer = context.history().createWriter(machine.getName(), path);
  }

  @Override
  void startRequest() {
    int requestCount = events.drawChance(0.1) ? events.getRandom().nextInt(2, 8) : 1;
    for (; requestCount > 0 && pendingCount < MAX_PENDING_COUNT; requestCount--) {
      RowKey key = RowKey.drawKey(events.getRandom());
      if (writer.getPath() == WritePath.INBOUND || events.drawChance(0.5)) {
        sendWrite(key, beginRandomWrite(writer, key));
      } else {
        readParcel(key, events.drawChance(0.8) ? ReadOptions.STRONG : ReadOptions.STALE);
      }
    }
  }

  /** Starts a put, whose outcome the result will show. */
  public Write put(RowKey key) {
    Write write = writer.beginPut(key.getName());
    sendWrite(key, write);
    return write;
  }

  /** Starts a delete, whose outcome the result will show. */
  public Write delete(RowKey key) {
    Write write = writer.beginDelete(key.getName());
    sendWrite(key, write);
    return write;
  }

  /** Returns the client, for calls that the history does not record. */
  public ClientCore getClient() {
    return client;
  }

  private void sendWrite(RowKey key, Write write) {
    awaitOutcome(
        write.isDelete()
            ? client.delete(RowKey.TABLE, key.toColumns())
            : client.put(RowKey.TABLE, key.toRow(write)),
        receipt -> write.acknowledge(receipt, null),
        write::refuse);
  }

  /** Starts a read of the rows of the parcel of {@code key}. */
  public void readParcel(RowKey key, ReadOptions options) {
    long invokedAt = context.history().getTime();
    awaitOutcome(
        client.query(RowKey.TABLE, KeyRange.of(key.parcel()), options),
        page ->
            recordParcelRead(
                invokedAt,
                key,
                page.rows().stream().map(RowKey::toEntry).toList(),
                options.consistency()),
        () -> {});
  }

  /**
   * Runs the callbacks as tasks of the process, because a future would swallow their exceptions.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void awaitOutcome(
      CompletableFuture<T> future, Consumer<T> onResult, Runnable onRefused) {
    pendingCount++;
    future.whenComplete((result, failure) ->
        getProcess()
            .execute(() -> {
              pendingCount--;
              if (failure == null) {
                onResult.accept(result);
              } else if (Futures.unwrapFailure(failure) instanceof BatonException exception) {
                recordFailure(exception);
                if (exception.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                  onRefused.run();
                }
              } else {
                throw new AssertionError("%s got an unexpected exception".formatted(this), failure);
              }
            }));
  }
}
