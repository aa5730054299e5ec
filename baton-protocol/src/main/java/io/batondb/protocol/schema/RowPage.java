package io.batondb.protocol.schema;

import org.jspecify.annotations.Nullable;

/**
 * One page of a read.
 *
 * @param rows each with its version
 * @param lastKey null if the range has no more rows, else the key to pass to {@link
 *     RowRange#resumeAfter}. A page may be short, even empty, and still have a successor.
 */
public record RowPage(RowBlock rows, byte @Nullable [] lastKey) {}
