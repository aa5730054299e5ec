/**
 * Time to live, tombstone collection and the space of dropped tables. {@code docs/retention.md} has
 * the rules.
 */
@NullMarked
package io.batondb.core.partition.retention;

import org.jspecify.annotations.NullMarked;
