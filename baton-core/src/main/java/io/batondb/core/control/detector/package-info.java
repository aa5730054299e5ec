/** Finds the dead and the slow servers of a cluster, for all Raft groups at once. */
@NullMarked
package io.batondb.core.control.detector;

import org.jspecify.annotations.NullMarked;
