package io.batondb.protocol.schema;

import java.util.List;

/** The columns and key of a table. Columns are only ever appended. */
public record TableSchema(List<Column> columns, String partitionKey, List<String> sortKey) {}
