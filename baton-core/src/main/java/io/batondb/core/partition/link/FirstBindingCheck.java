package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.ProducerId;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the target's cursors which of this source's tables have written to a table that has no
 * stored {@link TableBinding}. A restore of the source loses bindings, and release 0.1.0 stored
 * none.
 */
final class FirstBindingCheck {
  /**
   * A producer id is a hash, so each candidate is tried: the ids of the source's tables, and this
   * many that a restore may have lost.
   */
  private static final int MAX_LOST_TABLE_COUNT = 256;

  private final ShardContext context;
  private final TableBinding binding;
  private final int targetPartitionCount;
  private final SortedSet<Integer> senderTableIds = new TreeSet<>();
  private int responseCount;
  private int failureCount;

  /** Starts to read every partition of the target. */
  FirstBindingCheck(ShardContext context, Router router, TableBinding binding) {
    this.context = context;
    this.binding = binding;
    targetPartitionCount = Objects.requireNonNull(router.getView()).topology().partitionCount();
    for (int index = 0; index < targetPartitionCount; index++) {
      int partition = index;
      router.call(
          Destination.OWNER_LEADER,
          new InboundProducersRequest(partition, binding.targetTableId()),
          InboundProducersRequest.Response.class,
          Router.NO_DEADLINE,
          response -> identifySenders(partition, response.producers()),
          // Each TableLink reads cursors too, and reports the failure.
          _ -> failureCount++);
    }
  }

  private void identifySenders(int targetPartition, List<ProducerId> producers) {
    responseCount++;
    var unidentified = new HashSet<>(producers);
    // The relation between the two sides' partitions is symmetric.
    TargetRange sources =
        TargetRange.forSource(
            targetPartition,
            targetPartitionCount,
            context.getView().getTopology().partitionCount());
    int endTableId = context.getView().getCatalog().nextTableId() + MAX_LOST_TABLE_COUNT;
    for (int tableId = 1; tableId < endTableId && !unidentified.isEmpty(); tableId++) {
      TableBinding candidate = binding.withSourceTableId(tableId);
      for (int index = 0; index < sources.size(); index++) {
        if (unidentified.remove(
            TableBinder.createProducer(context, candidate, sources.firstPartition() + index))) {
          senderTableIds.add(tableId);
        }
      }
    }
  }

  /** Returns whether this check has, or will have, a result for {@code other}. */
  boolean coversBinding(TableBinding other) {
    return binding.equals(other) && (failureCount == 0 || getPendingCount() > 0);
  }

  int getPendingCount() {
    return targetPartitionCount - responseCount - failureCount;
  }

  /**
   * Returns the binding to store, or null. A {@code paused} link needs none for a table that has
   * received nothing.
   */
  @Nullable TableBinding findResult(boolean paused) {
    if (responseCount < targetPartitionCount) {
      return null;
    }
    if (senderTableIds.isEmpty()) {
      return paused ? null : binding;
    }
    return senderTableIds.last() > binding.sourceTableId()
        ? binding.markRolledBack()
        : binding.withSourceTableId(senderTableIds.last());
  }
}
