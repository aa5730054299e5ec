package io.batondb.cql.syntax;

/** A table and its keyspace. Unquoted identifiers are in lower case. */
public record TableName(String keyspace, String name) {
  @Override
  public String toString() {
    return keyspace + "." + name;
  }
}
