/**
 * Copies of a whole partition, for a replica or a Standby that needs records which the log no
 * longer has.
 */
@NullMarked
package io.batondb.core.partition.snapshot;

import org.jspecify.annotations.NullMarked;
