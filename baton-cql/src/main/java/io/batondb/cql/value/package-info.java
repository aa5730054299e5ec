/** Converts CQL literals and the native protocol's values to and from column values. */
@NullMarked
package io.batondb.cql.value;

import org.jspecify.annotations.NullMarked;
