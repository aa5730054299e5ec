package io.batondb.producer.load;

import io.batondb.protocol.Names;
import io.batondb.protocol.message.ProducerId;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a load.
 *
 * @param catalogVersion the version of the catalog that the rows are encoded with
 * @param asOfMicros the row version, in microseconds since 1970; if null, above every version that
 *     exists when the load opens
 */
public record LoadTarget(
    int tableId, long catalogVersion, String loadId, @Nullable Long asOfMicros) {
  /** Validates {@code loadId}. */
  public LoadTarget {
    Names.validate("load", loadId);
  }

  ProducerId getProducer() {
    return ProducerId.forLoad(tableId, loadId);
  }
}
