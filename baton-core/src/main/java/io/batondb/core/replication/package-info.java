/** Asynchronous replication of a partition's stream between the two clusters of a pair. */
@NullMarked
package io.batondb.core.replication;

import org.jspecify.annotations.NullMarked;
