package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Writes missing rows to one partition, as producers of kind INBOUND with fresh ids. Row versions
 * make that idempotent.
 */
final class LossReplayer {
  private final ActivePartition partition;
  private final ProducerPipeline pipeline;
  private long sequence;

  LossReplayer(ActivePartition partition) {
    this.partition = partition;
    pipeline =
        ProducerPipeline.forProducer(
            partition.router(),
            partition.range().partition(),
            createProducer(),
            Long.MAX_VALUE,
            _ ->
                partition
                    .onFailure()
                    .accept(
                        new BatonException(
                            ErrorCode.SEQUENCE_GAP,
                            "another failover has lost replayed rows of partition=%d; run the replay again"
                                .formatted(partition.range().partition()))));
  }

  private ProducerId createProducer() {
    RandomGenerator random = partition.router().getScheduler().getRandom();
    return new ProducerId(ProducerId.Kind.INBOUND, random.nextLong(), random.nextLong());
  }

  /**
   * Writes the rows of {@code marks}, which are of one table, that are replayable. Reports false,
   * and has written nothing, if the marks are outdated.
   */
  void replayRows(LossMarker.Marks marks, Consumer<Boolean> onResult) {
    List<MarkedRow> missingRows = marks.rows().stream().filter(MarkedRow::isReplayable).toList();
    if (missingRows.isEmpty()) {
      onResult.accept(true);
      return;
    }
    var block = new RowBlock.Builder();
    missingRows.forEach(
        marked -> block.add(marked.row().key(), marked.row().value(), marked.replayVersion()));
    var write =
        new PartitionWrite(
            missingRows.getFirst().row().tableId(), partition.catalog().version(), block.build());
    List<LostBatch> tiedBatches =
        missingRows.stream()
            .filter(marked -> marked.replayVersion() == marked.row().version())
            .map(marked -> marked.row().getBatch())
            .distinct()
            .toList();
    long deadlineNanos = partition.router().computeDeadline(partition.timeout());
    if (tiedBatches.isEmpty()) {
      sequence++;
      pipeline.submit(
          sequence - 1,
          sequence,
          write,
          deadlineNanos,
          _ -> onResult.accept(true),
          partition.onFailure());
    } else {
      writeUnlessOvertaken(write, tiedBatches, marks.lookupPosition(), deadlineNanos, onResult);
    }
  }

  /** A row at its own version would also replace a later row of that version. */
  private void writeUnlessOvertaken(
      PartitionWrite write,
      List<LostBatch> batches,
      long lookupPosition,
      long deadlineNanos,
      Consumer<Boolean> onResult) {
    var batch = new Batch(createProducer(), 0, 1, 0, 0, write.tableId(), 0, write.rows());
    partition
        .router()
        .callWithView(
            Destination.OWNER_LEADER,
            view ->
                new ReplayRequest(
                    new WriteRequest(
                        partition.range().partition(),
                        view.roles().epoch(),
                        write.catalogVersion(),
                        batch),
                    lookupPosition,
                    batches),
            Message.class,
            deadlineNanos,
            response -> onResult.accept(!(response instanceof ReplayCheckRequest.Response)),
            partition.onFailure());
  }
}
