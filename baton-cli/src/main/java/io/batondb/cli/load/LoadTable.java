package io.batondb.cli.load;

import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.schema.Table;
import org.jspecify.annotations.Nullable;

/** A table, with what a loader needs to encode rows for it. */
public record LoadTable(Table table, long catalogVersion, int partitionCount) {
  /** Returns the identity of a load into this table; see {@link LoadTarget}. */
  public LoadTarget createTarget(String loadId, @Nullable Long asOfMicros) {
    return new LoadTarget(table.id(), catalogVersion, loadId, asOfMicros);
  }
}
