/** The part of a server that stores and replicates partitions. It never calls the control. */
@NullMarked
package io.batondb.core.partition;

import org.jspecify.annotations.NullMarked;
