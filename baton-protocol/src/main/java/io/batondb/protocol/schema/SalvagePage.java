package io.batondb.protocol.schema;

import org.jspecify.annotations.Nullable;

/**
 * All visible rows and tombstones of a range, up to {@code gapKey} or else {@code nextKey}. Both
 * are ordered keys.
 *
 * @param gapKey null, or the start of an unreadable range that ends before {@code nextKey}
 * @param nextKey where the next page starts, or null at the end of the requested range
 */
public record SalvagePage(RowBlock rows, byte @Nullable [] gapKey, byte @Nullable [] nextKey) {
  public static final SalvagePage EMPTY = new SalvagePage(RowBlock.EMPTY, null, null);
}
