/** Asynchronous replication of a partition's stream between the two clusters of a pair. */
@NullMarked
package io.batondb.core.partition.replication;

import org.jspecify.annotations.NullMarked;
