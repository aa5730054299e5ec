package io.batondb.cql.syntax;

import io.batondb.protocol.schema.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement of the subset, as it was written. Nothing in it has been compared with a schema, and
 * a list may name a column twice. The names of options are in lower case.
 */
public sealed interface Statement {
  record Use(String keyspace) implements Statement {}

  record CreateKeyspace(String keyspace, boolean ifNotExists, Map<String, Term> options)
      implements Statement {}

  record AlterKeyspace(String keyspace, boolean ifExists, Map<String, Term> options)
      implements Statement {}

  record DropKeyspace(String keyspace, boolean ifExists) implements Statement {}

  record CreateTable(
      TableName table,
      boolean ifNotExists,
      List<Column> columns,
      List<String> partitionKey,
      List<String> clusteringKey,
      List<Ordering> clusteringOrder,
      Map<String, Term> options)
      implements Statement {}

  /** {@code ALTER TABLE [IF EXISTS] table ADD [IF NOT EXISTS] columns}. */
  record AddColumns(TableName table, boolean ifExists, boolean ifNotExists, List<Column> columns)
      implements Statement {}

  /** {@code ALTER TABLE [IF EXISTS] table WITH options}. */
  record AlterTableOptions(TableName table, boolean ifExists, Map<String, Term> options)
      implements Statement {}

  record DropTable(TableName table, boolean ifExists) implements Statement {}

  /** A statement that reads or writes rows. */
  sealed interface Data extends Statement {
    /** Returns the tables that it names, each once. */
    List<TableName> listTables();
  }

  /** {@code selectors} is empty for {@code *}. */
  record Select(
      TableName table,
      List<Selector> selectors,
      List<Relation> where,
      List<Ordering> orderBy,
      @Nullable Term limit)
      implements Data {
    @Override
    public List<TableName> listTables() {
      return List.of(table);
    }
  }

  /** A write to one table. */
  sealed interface Modification extends Data {
    TableName table();

    @Override
    default List<TableName> listTables() {
      return List.of(table());
    }
  }

  record Insert(TableName table, List<String> columns, List<Term> values, boolean ifNotExists)
      implements Modification {}

  record Update(
      TableName table,
      List<Assignment> assignments,
      List<Relation> where,
      boolean ifExists,
      List<Relation> conditions)
      implements Modification {}

  /** {@code columns} is empty to delete whole rows. */
  record Delete(
      TableName table,
      List<String> columns,
      List<Relation> where,
      boolean ifExists,
      List<Relation> conditions)
      implements Modification {}

  record Batch(boolean isLogged, List<Modification> statements) implements Data {
    @Override
    public List<TableName> listTables() {
      return statements.stream().map(Modification::table).distinct().toList();
    }
  }

  /** {@code column} is null for {@code COUNT(*)}. */
  record Selector(@Nullable String column, @Nullable String alias) {}

  record Ordering(String column, boolean isDescending) {}

  record Assignment(String column, Term value) {}
}
