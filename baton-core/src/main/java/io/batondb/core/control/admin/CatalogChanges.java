package io.batondb.core.control.admin;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.util.stream.Stream;

/** The changes of a catalog. Each returns its argument if the change has been made already. */
final class CatalogChanges {

  private CatalogChanges() {}

  static Catalog createTable(
      Catalog catalog, String name, TableSchema schema, long epoch, long maxTableCount) {
    Names.validate("table", name);
    var table = new Table(catalog.nextTableId(), name, new RowCodec(schema).getSchema(), epoch);
    Table existing = catalog.findTable(name);
    if (existing == null) {
      if (catalog.tables().size() >= maxTableCount) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "table=%s would exceed maxTableCount=%d, which follows from the least heap per replica in the pair; drop a table, raise the heap or add servers"
                .formatted(name, maxTableCount));
      }
      return createNext(
          catalog, table.id() + 1, Stream.concat(catalog.tables().stream(), Stream.of(table)));
    }
    if (!existing.schema().equals(schema)) {
      throw BatonException.conflict(
          "table=%s exists with another schema: %s", name, existing.schema().describe());
    }
    return catalog;
  }

  static Catalog addColumn(Catalog catalog, int tableId, Column column) {
    Table table = catalog.getTable(tableId);
    TableSchema schema = table.schema();
    if (schema.columns().contains(column)) {
      return catalog;
    }
    if (schema.columns().stream().anyMatch(existing -> existing.name().equals(column.name()))) {
      throw BatonException.conflict(
          "table=%s has column=%s with another type than %s",
          table.name(), column.name(), column.type());
    }
    var codec =
        new RowCodec(
            new TableSchema(
                Stream.concat(schema.columns().stream(), Stream.of(column)).toList(),
                schema.partitionKey(),
                schema.sortKey(),
                schema.ttl(),
                schema.ttlColumn()));
    Table changed = table.withSchema(codec.getSchema());
    return createNext(
        catalog,
        catalog.nextTableId(),
        catalog.tables().stream().map(other -> other.id() == tableId ? changed : other));
  }

  static Catalog dropTable(Catalog catalog, int tableId) {
    return catalog.findTable(tableId) == null
        ? catalog
        : createNext(
            catalog,
            catalog.nextTableId(),
            catalog.tables().stream().filter(table -> table.id() != tableId));
  }

  private static Catalog createNext(Catalog catalog, int nextTableId, Stream<Table> tables) {
    var next =
        new Catalog(
            catalog.pairId(),
            catalog.version() + 1,
            nextTableId,
            tables.toList(),
            catalog.featureLevel());
    int byteCount = Json.encode(next).length;
    if (byteCount > Limits.MAX_CATALOG_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the catalog would have %d bytes; the limit is %d"
              .formatted(byteCount, Limits.MAX_CATALOG_BYTES));
    }
    return next;
  }
}
