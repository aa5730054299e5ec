/**
 * A partition's Raft log, seen as a stream of records: applying it, reading it and appending to it.
 */
@NullMarked
package io.batondb.core.partition.log;

import org.jspecify.annotations.NullMarked;
