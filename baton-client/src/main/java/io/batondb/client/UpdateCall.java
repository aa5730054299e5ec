package io.batondb.client;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowTags;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link RowWrite}, and converts the leader's response to its result. The thread rules
 * of {@link ClientCore} apply.
 */
public final class UpdateCall {
  private final ClientCore core;
  private final RowWrite write;
  private @Nullable TableHandle table;
  private @Nullable UpdateOutcome receivedOutcome;

  public UpdateCall(ClientCore core, RowWrite write) {
    this.core = core;
    this.write = write;
  }

  /**
   * Returns the mutation for {@code handle}, which replaces that of an earlier call. Any thread may
   * call it before the write is sent.
   *
   * @throws BatonException if the row or the condition is invalid
   */
  public Mutation encodeMutation(TableHandle handle) {
    Mutation mutation = handle.encodeUpdate(write, outcome -> receivedOutcome = outcome);
    table = handle;
    return mutation;
  }

  /**
   * Returns the result once the last mutation has its receipt. It reads a row that was too large
   * for the response.
   */
  public CompletableFuture<ConditionalResult> fetchResult(Receipt receipt) {
    UpdateOutcome outcome = Objects.requireNonNull(receivedOutcome);
    if (outcome.refusal() != null) {
      return CompletableFuture.failedFuture(outcome.refusal().toException());
    }
    if (outcome.isApplied()) {
      String tag = write.kind() == RowWrite.Kind.DELETE ? null : RowTags.formatTag(outcome.tag());
      return CompletableFuture.completedFuture(new ConditionalResult(true, receipt, tag, null));
    }
    TableHandle handle = Objects.requireNonNull(table);
    RowBlock rows = outcome.currentRow();
    if (rows == null) {
      return core.getTagged(handle.table().name(), write.row(), ReadOptions.STRONG)
          .thenApply(found -> describeFailure(receipt, found.orElse(null)));
    }
    RowBlock.Reader row = rows.createReader();
    TaggedRow current =
        !row.advance()
            ? null
            : new TaggedRow(
                core.refreshHandle(handle).codec().decodeRow(rows.data(), row),
                RowTags.formatTag(RowTags.computeTag(rows, RowBlock.NO_VERSION)));
    return CompletableFuture.completedFuture(describeFailure(receipt, current));
  }

  private static ConditionalResult describeFailure(Receipt receipt, @Nullable TaggedRow current) {
    return current == null
        ? new ConditionalResult(false, receipt, null, null)
        : new ConditionalResult(false, receipt, current.tag(), current.row());
  }
}
