package io.batondb.protocol.schema;

import io.batondb.protocol.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a pair. Both clusters share it.
 *
 * @param version the role store's version of this document
 */
public record Catalog(String pairId, long version, int nextTableId, List<Table> tables)
    implements Message {
  public @Nullable Table findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElse(null);
  }
}
