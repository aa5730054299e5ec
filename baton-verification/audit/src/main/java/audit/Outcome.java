package audit;

import io.batondb.protocol.Receipt;
import java.util.List;
import java.util.Map;

/**
 * @param status ok, failed (its condition), refused (not applied), timeout (CQL) or unknown
 * @param rows the rows of a read, or the current row of a failed condition if the answer has it
 * @param detail an error's text, or the server that has accepted an HTTP write at its first attempt
 */
record Outcome(String status, Receipt receipt, List<Map<String, Object>> rows, String detail) {
  static Outcome ofReceipt(Receipt receipt) {
    return new Outcome("ok", receipt, null, null);
  }

  static Outcome ofRows(List<Map<String, Object>> rows) {
    return new Outcome("ok", null, rows, null);
  }

  static Outcome ofError(String status, Object error) {
    String text = error.toString();
    return new Outcome(status, null, null, text.substring(0, Math.min(300, text.length())));
  }
}
