/**
 * Copies of a whole partition, for a replica or a Standby that needs records which the log no
 * longer has.
 */
@NullMarked
package io.batondb.core.snapshot;

import org.jspecify.annotations.NullMarked;
