package io.batondb.protocol.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a read.
 *
 * @param rows each with its version
 * @param lastKey null if the range has no more rows, else the key to pass to {@link
 *     RowRange#resumeAfter}. A page may be short, even empty, and still have a successor.
 * @param positions the stream position of each row in a page of a snapshot, else empty
 */
public record RowPage(RowBlock rows, byte @Nullable [] lastKey, List<Long> positions) {
  public static final RowPage EMPTY = new RowPage(RowBlock.EMPTY, null);

  /** Creates a page without positions. */
  public RowPage(RowBlock rows, byte @Nullable [] lastKey) {
    this(rows, lastKey, List.of());
  }
}
