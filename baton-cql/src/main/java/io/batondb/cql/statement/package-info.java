/** Validates CQL reads and writes, and executes them through the client core. */
@NullMarked
package io.batondb.cql.statement;

import org.jspecify.annotations.NullMarked;
