/**
 * A partition's stream, which is byte-identical in both clusters, and the state that derives from
 * it.
 */
@NullMarked
package io.batondb.core.partition.stream;

import org.jspecify.annotations.NullMarked;
