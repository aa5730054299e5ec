package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcome of one row of a batch put. Exactly one component is null. */
public record WriteResult(@Nullable Receipt receipt, @Nullable BatonException error) {
  /** Returns the receipt, or throws the error. */
  public Receipt getReceiptOrThrow() {
    if (error != null) {
      throw error;
    }
    return Objects.requireNonNull(receipt);
  }
}
