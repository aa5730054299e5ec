package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Feature;
import io.batondb.protocol.PairDocument;
import io.batondb.protocol.Unmodifiable;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a pair. Both clusters share it.
 *
 * @param version the role store's version of this document
 * @param featureLevel the level up to which formats may be written in the pair
 */
public record Catalog(
    String pairId, long version, int nextTableId, List<Table> tables, int featureLevel)
    implements PairDocument {
  public Catalog {
    tables = Unmodifiable.copyList(tables);
    // The documents of releases up to 39e52b9 have no level.
    featureLevel = Math.max(featureLevel, Feature.BASE.level());
  }

  /** Creates a catalog of the first feature level. */
  public Catalog(String pairId, long version, int nextTableId, List<Table> tables) {
    this(pairId, version, nextTableId, tables, Feature.BASE.level());
  }

  /** Returns the next version, at {@code level}. */
  public Catalog withFeatureLevel(int level) {
    return new Catalog(pairId, version + 1, nextTableId, tables, level);
  }

  public @Nullable Table findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElse(null);
  }

  public @Nullable Table findTable(int id) {
    return tables.stream().filter(table -> table.id() == id).findFirst().orElse(null);
  }

  /** Returns the table {@code name}, or throws NOT_FOUND. */
  public Table getTable(String name) {
    return Optional.ofNullable(findTable(name)).orElseThrow(() -> createNotFound(name));
  }

  /** Returns the table {@code id}, or throws NOT_FOUND. */
  public Table getTable(int id) {
    return Optional.ofNullable(findTable(id))
        .orElseThrow(
            () -> new BatonException(ErrorCode.NOT_FOUND, "tableId=" + id + " does not exist"));
  }

  public static BatonException createNotFound(String name) {
    return new BatonException(
        ErrorCode.NOT_FOUND, "table %s does not exist".formatted(Diagnostics.describeValue(name)));
  }
}
