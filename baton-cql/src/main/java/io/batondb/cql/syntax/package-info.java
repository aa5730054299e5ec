/** The syntax tree of CQL, its parser, and Cassandra's error classes. */
@NullMarked
package io.batondb.cql.syntax;

import org.jspecify.annotations.NullMarked;
