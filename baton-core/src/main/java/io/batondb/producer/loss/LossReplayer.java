package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowBlock;
import java.util.List;
import java.util.Objects;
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

  /** The epoch of the last look-up, or an earlier one. No batch up to it has been lost. */
  private long epoch;

  LossReplayer(ActivePartition partition) {
    this.partition = partition;
    producer = createProducer();
    epoch = getCurrentEpoch();
  }

  private long getCurrentEpoch() {
    return Objects.requireNonNull(partition.router().getView()).roles().epoch();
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
            missingRows.getFirst().row().tableId(),
            block.build());
    int partitionIndex = partition.range().partition();
    var request =
        new ReplayRequest(
            new WriteRequest(partitionIndex, epoch, partition.catalog().version(), batch),
            marks.lookupPosition(),
            marks.tiedBatches());
    var cursorRequest = new CursorRequest(partitionIndex, producer, Consistency.STRONG);
    partition
        .router()
        .callWithView(
            Destination.OWNER_LEADER,
            // In another epoch, a read ends the retries: a loss may have outdated the marks.
            view -> view.roles().epoch() == epoch ? request : cursorRequest,
            Message.class,
            partition.router().computeDeadline(partition.timeout()),
            response -> {
              if (response instanceof CursorResponse) {
                enterCurrentEpoch(cursorRequest, onResult);
              } else {
                finishWrite(response instanceof WriteResponse, onResult);
              }
            },
            failure -> {
              // The horizon has passed a row since the look-up.
              if (failure.getCode() == ErrorCode.CONFLICT) {
                finishWrite(false, onResult);
              } else {
                partition.onFailure().accept(failure);
              }
            });
  }

  /** Reads the cursor again, because the epoch must be known before the read. */
  private void enterCurrentEpoch(CursorRequest cursorRequest, Consumer<Boolean> onResult) {
    epoch = getCurrentEpoch();
    partition.callLeader(
        cursorRequest,
        CursorResponse.class,
        cursor -> {
          if (cursor.sequence() >= sequence) {
            finishWrite(false, onResult);
          } else {
            partition
                .onFailure()
                .accept(
                    new BatonException(
                        ErrorCode.SEQUENCE_GAP,
                        "another failover has lost replayed rows of partition=%d; run the replay again"
                            .formatted(partition.range().partition())));
          }
        });
  }

  /** An earlier attempt of a refused batch may have been saved, so its sequence is not reused. */
  private void finishWrite(boolean committed, Consumer<Boolean> onResult) {
    producer = committed ? producer : createProducer();
    sequence = committed ? sequence + 1 : 0;
    onResult.accept(committed);
  }
}
