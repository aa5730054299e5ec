/** The replicas of one scheduler, and their Raft groups. */
@NullMarked
package io.batondb.core.partition.shard;

import org.jspecify.annotations.NullMarked;
