package io.batondb.client;

import io.batondb.producer.Router;
import io.batondb.producer.WriteTracer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A client's {@link PartitionWriter}s, which are created on first use. */
final class PartitionWriters {
  private final Router router;
  private final @Nullable WriteTracer tracer;

  /** By partition. Few writes find their writer in the CPU's cache, and a map adds two misses. */
  private @Nullable PartitionWriter[] writers = new PartitionWriter[0];

  PartitionWriters(Router router, @Nullable WriteTracer tracer) {
    this.router = router;
    this.tracer = tracer;
  }

  /** Queues every row before it flushes any, so that a partition's rows share a request. */
  void submitMutations(
      IntFunction<Mutation> getMutation,
      List<CompletableFuture<Receipt>> results,
      long startNanos,
      long deadlineNanos) {
    var usedWriters = new ArrayList<PartitionWriter>(results.size());
    for (int index = 0; index < results.size(); index++) {
      try {
        Mutation mutation = getMutation.apply(index);
        PartitionWriter writer = ensureWriter(mutation.partition());
        writer.enqueueRow(mutation, startNanos, deadlineNanos, results.get(index));
        usedWriters.add(writer);
      } catch (BatonException e) {
        results.get(index).completeExceptionally(e);
      }
    }
    usedWriters.forEach(PartitionWriter::flushQueue);
  }

  private PartitionWriter ensureWriter(int partition) {
    if (partition >= writers.length) {
      writers = Arrays.copyOf(writers, Integer.highestOneBit(2 * partition + 1));
    }
    PartitionWriter writer = writers[partition];
    if (writer == null) {
      writer = new PartitionWriter(router, partition, tracer);
      writers[partition] = writer;
    }
    return writer;
  }
}
