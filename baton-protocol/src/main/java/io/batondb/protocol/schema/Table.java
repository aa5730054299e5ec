package io.batondb.protocol.schema;

/** A table of the catalog. Its {@code id} is positive and never reused. */
public record Table(int id, String name, TableSchema schema) {}
