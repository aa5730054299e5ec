package io.batondb.client;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link UpdateCall}, for writes of distinct rows of one partition key that are decided
 * together.
 */
public final class AtomicCall {
  private final List<RowWrite> writes;
  private @Nullable TableHandle table;
  private @Nullable UpdateOutcome receivedOutcome;

  public AtomicCall(List<RowWrite> writes) {
    this.writes = writes;
  }

  /** See {@link UpdateCall#encodeMutation}. */
  public Mutation encodeMutation(TableHandle handle) {
    Mutation mutation =
        Mutation.encodeAtomically(
            writes, write -> handle.encodeUpdate(write, outcome -> receivedOutcome = outcome));
    table = handle;
    return mutation;
  }

  /**
   * Returns the result once the last mutation has its receipt. It reads rows that were too large
   * for the response.
   */
  public CompletableFuture<AtomicResult> fetchResult(ClientCore core, Receipt receipt) {
    UpdateOutcome outcome = Objects.requireNonNull(receivedOutcome);
    if (outcome.refusal() != null) {
      return CompletableFuture.failedFuture(outcome.refusal().toException());
    }
    if (outcome.isApplied()) {
      return CompletableFuture.completedFuture(new AtomicResult(true, receipt, List.of()));
    }
    TableHandle handle = core.refreshHandle(Objects.requireNonNull(table));
    var rows = new ArrayList<Map<String, @Nullable Object>>();
    CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
    RowBlock block = outcome.currentRow();
    if (block != null) {
      RowCodec codec = handle.codec();
      for (RowBlock.Reader row = block.createReader(); row.advance(); ) {
        rows.add(codec.decodeRow(block.data(), row));
      }
    } else {
      for (RowWrite write : writes) {
        if (!write.condition().equals(Condition.NONE)) {
          reads =
              reads
                  .thenCompose(
                      previous -> core.get(handle.table().name(), write.row(), ReadOptions.STRONG))
                  .thenAccept(found -> found.ifPresent(rows::add));
        }
      }
    }
    return reads.thenApply(last -> new AtomicResult(false, receipt, rows));
  }
}
