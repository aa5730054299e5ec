/** Runs the statements that change keyspaces and tables. */
@NullMarked
package io.batondb.cql.schema;

import org.jspecify.annotations.NullMarked;
