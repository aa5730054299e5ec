package io.batondb.cli.data;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.protocol.Receipt;

/** Prints the acknowledgement of a write. */
final class Receipts {
  private Receipts() {}

  static int printReceipt(Receipt receipt, OutputOptions output) {
    output.printResult(
        receipt,
        "Saved: epoch %d, partition %d, position %d, version %d"
            .formatted(
                receipt.epoch(), receipt.partition(), receipt.position(), receipt.version()));
    return ExitStatus.OK;
  }
}
