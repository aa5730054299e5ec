package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Batch;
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
  private ProducerId producer;
  private long sequence;

  LossReplayer(ActivePartition partition) {
    this.partition = partition;
    producer = createProducer();
  }

  private ProducerId createProducer() {
    RandomGenerator random = partition.router().getScheduler().getRandom();
    return new ProducerId(ProducerId.Kind.INBOUND, random.nextLong(), random.nextLong());
  }

  /**
   * Writes the rows of {@code marks}, which are of one table, that are replayable. Reports false if
   * the marks are outdated.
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
    var batch =
        new Batch(
            producer,
            sequence,
            sequence + 1,
            sequence,
            0,
            missingRows.getFirst().row().tableId(),
            0,
            block.build());
    partition
        .router()
        .callWithView(
            Destination.OWNER_LEADER,
            view ->
                new ReplayRequest(
                    new WriteRequest(
                        partition.range().partition(),
                        view.roles().epoch(),
                        partition.catalog().version(),
                        batch),
                    marks.lookupPosition(),
                    marks.tiedBatches()),
            Message.class,
            partition.router().computeDeadline(partition.timeout()),
            response -> finishWrite(!(response instanceof ReplayCheckRequest.Response), onResult),
            failure -> handleFailure(failure, onResult));
  }

  private void handleFailure(BatonException failure, Consumer<Boolean> onResult) {
    switch (failure.getCode()) {
      // The horizon has passed a row since the look-up.
      case CONFLICT -> finishWrite(false, onResult);
      case SEQUENCE_GAP ->
          partition
              .onFailure()
              .accept(
                  new BatonException(
                      ErrorCode.SEQUENCE_GAP,
                      "another failover has lost replayed rows of partition=%d; run the replay again"
                          .formatted(partition.range().partition())));
      default -> partition.onFailure().accept(failure);
    }
  }

  /** An earlier attempt of a refused batch may have been saved, so its sequence is not reused. */
  private void finishWrite(boolean committed, Consumer<Boolean> onResult) {
    producer = committed ? producer : createProducer();
    sequence = committed ? sequence + 1 : 0;
    onResult.accept(committed);
  }
}
