package io.batondb.core.partition.read;

import io.batondb.core.partition.ShardLoads;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReplayCheckRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Decides a {@link ReplayCheckRequest}. A later row with a lost row's version comes from the same
 * producer, once it has sent the lost batch again, or from another load with that version.
 */
public final class OvertakenBatches {
  private static final int MAX_BATCH_COUNT = Limits.MAX_PAGE_ROWS + 1;

  private OvertakenBatches() {}

  /** Decides from the applied {@code state}. */
  static ReplayCheckRequest.Response findInState(ReplayCheckRequest request, PartitionState state) {
    return selectOvertaken(
        request,
        state.getCursors().findLoadVersions(request.tableId(), request.position()),
        producer -> state.getCursors().getSequence(producer, state.getHead().timeMillis()));
  }

  /** Decides from {@code state} and the unapplied batches of {@code tail}. */
  public static ReplayCheckRequest.Response findInTail(
      ReplayCheckRequest request, PartitionState state, StreamTail tail, ShardLoads loads) {
    var loadVersions =
        new HashMap<>(state.getCursors().findLoadVersions(request.tableId(), request.position()));
    for (ProducerId producer : tail.getPendingProducers()) {
      LoadRecord load = loads.findRecord(producer);
      if (load != null && load.tableId() == request.tableId()) {
        loadVersions.put(producer, load.rowVersion());
      }
    }
    tail.advanceTime();
    return selectOvertaken(request, loadVersions, tail::getSequence);
  }

  private static ReplayCheckRequest.Response selectOvertaken(
      ReplayCheckRequest request,
      Map<ProducerId, Long> loadVersions,
      ToLongFunction<ProducerId> getCursor) {
    if (request.batches().size() > MAX_BATCH_COUNT) {
      throw BatonException.invalid(
          "batchCount=%d must be at most %d", request.batches().size(), MAX_BATCH_COUNT);
    }
    var loadCountsByVersion = new HashMap<Long, Integer>();
    loadVersions.values().forEach(version -> loadCountsByVersion.merge(version, 1, Integer::sum));
    var resentBatches = new ArrayList<LostBatch>();
    var contestedBatches = new ArrayList<LostBatch>();
    for (LostBatch batch : request.batches()) {
      ProducerId producer = batch.producer();
      int ownCount = producer != null && loadVersions.containsKey(producer) ? 1 : 0;
      if (producer != null && getCursor.applyAsLong(producer) >= batch.sequence()) {
        resentBatches.add(batch);
      }
      if (loadCountsByVersion.getOrDefault(batch.version(), 0) > ownCount) {
        contestedBatches.add(batch);
      }
    }
    return new ReplayCheckRequest.Response(resentBatches, contestedBatches);
  }
}
