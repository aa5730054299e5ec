/** Measures what writes and log entries wait for. No decision depends on it. */
@NullMarked
package io.batondb.core.partition.timing;

import org.jspecify.annotations.NullMarked;
