package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One write of a {@link ProducerId.Kind#NAMED} producer, whose caller chooses the sequences and may
 * use one twice.
 *
 * <p>A partition knows only the sequences that it has committed. So each sequence is first reserved
 * in the producer's home partition, by a batch that has the hash of the content and no rows. A
 * partition accepts a duplicate only if it has the same hash for that sequence. A write to the home
 * partition is its own reservation. The other partitions forget what the home partition has
 * forgotten.
 */
public final class NamedWrite {
  /** A partition's sequences start at 1, and a caller's at 0. */
  public static final long SEQUENCE_OFFSET = 1;

  private final Router router;
  private final ProducerId producer;
  private final long sequence;
  private final PartitionWrite write;
  private final long contentHash;
  private final long deadlineNanos;
  private final CompletableFuture<Receipt> result = new CompletableFuture<>();
  private long obsoleteSequence;

  /** Prepares {@code write} under the caller's {@code sequence}. */
  public NamedWrite(
      Router router, String producerName, long sequence, PartitionWrite write, long deadlineNanos) {
    this.router = router;
    this.sequence = sequence + SEQUENCE_OFFSET;
    this.write = write;
    this.deadlineNanos = deadlineNanos;
    producer = ProducerId.forName(producerName);
    // The encoded rows are equal for every spelling of the same values.
    long hash = write.rows().computeHash() ^ RowKeys.mixBits(write.tableId());
    contentHash = hash == 0 ? 1 : hash;
  }

  /**
   * Sends the write to {@code partition}. The router must have a view.
   *
   * @return the receipt, for a retry the original's; CONFLICT if the sequence is not new and the
   *     write is not known to be a retry
   */
  public CompletableFuture<Receipt> start(int partition) {
    int partitionCount = Objects.requireNonNull(router.getView()).topology().partitionCount();
    int homePartition = Math.floorMod(producer.low(), partitionCount);
    Runnable writeRows =
        () -> submitBatch(partition, write.rows(), result::complete, result::completeExceptionally);
    if (partition == homePartition) {
      writeRows.run();
    } else {
      submitBatch(
          homePartition, RowBlock.EMPTY, reserved -> writeRows.run(), this::failReservation);
    }
    return result;
  }

  /** The rows have not been sent, so their outcome is known even if the reservation's is not. */
  private void failReservation(BatonException failure) {
    result.completeExceptionally(
        failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
            ? new BatonException(
                ErrorCode.UNAVAILABLE,
                "the row was not sent, because the reservation of its sequence is unconfirmed; retry with the same sequence and content (%s)"
                    .formatted(failure.getMessage()))
            : failure);
  }

  private void submitBatch(
      int partition,
      RowBlock rows,
      Consumer<Receipt> onCommitted,
      Consumer<BatonException> onFailure) {
    ProducerPipeline pipeline =
        ProducerPipeline.forProducer(
            router,
            partition,
            producer,
            Long.MAX_VALUE,
            cursor ->
                result.completeExceptionally(
                    new IllegalStateException(
                        "a write that may follow any sequence got a gap at cursor=" + cursor)));
    pipeline.setObsoleteSequence(obsoleteSequence);
    pipeline.submit(
        Batch.ANY_PREVIOUS,
        sequence,
        new PartitionWrite(
            write.tableId(),
            write.catalogVersion(),
            rows,
            BatchAttributes.forNamedWrite(contentHash),
            write.requiredEpoch()),
        deadlineNanos,
        response -> {
          obsoleteSequence = response.obsoleteSequence();
          onCommitted.accept(response.receipt());
        },
        onFailure);
  }
}
