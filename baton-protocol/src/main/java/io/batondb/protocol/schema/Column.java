package io.batondb.protocol.schema;

/** A named, typed column. */
public record Column(String name, ColumnType type) {}
