package io.batondb.verification.history;

import io.batondb.protocol.Receipt;
import java.util.Comparator;

/**
 * A point in the order of the writes of one key: by version, then by stream position. The positions
 * of two writes from different sources are unknown to the history, so equal versions are then
 * unordered. {@link #compareTo} extends this partial order to a total one.
 *
 * @param source the load or stream within which {@code offset} orders writes
 * @param successor whether this is the point just above the write, and below every other higher one
 */
record Rank(long version, String source, long offset, boolean successor)
    implements Comparable<Rank> {
  /** The absent row before the first write. */
  static final Rank INITIAL = forVersion(Long.MIN_VALUE);

  private static final Comparator<Rank> TOTAL_ORDER =
      Comparator.comparingLong(Rank::version)
          .thenComparing(Rank::source)
          .thenComparingLong(Rank::offset)
          .thenComparing(Rank::successor);

  /** Returns a point that is not known to be above any write with {@code version}. */
  static Rank forVersion(long version) {
    return new Rank(version, "", 0, false);
  }

  static Rank forWrite(Write write) {
    Receipt receipt = write.getReceipt();
    if (receipt == null) {
      return new Rank(
          write.getVersion(), "load " + write.getWriter().getName(), write.getIndex(), false);
    }
    String stream =
        write.getWriter().getPath() == WritePath.INBOUND
            ? "inbound " + receipt.partition()
            : "pair";
    return new Rank(receipt.version(), stream, receipt.position(), false);
  }

  Rank getSuccessor() {
    return new Rank(version, source, offset, true);
  }

  /** Returns whether this point is certainly below {@code other}. */
  boolean isBelow(Rank other) {
    return version == other.version
        ? source.equals(other.source) && compareTo(other) < 0
        : version < other.version;
  }

  @Override
  public int compareTo(Rank other) {
    return TOTAL_ORDER.compare(this, other);
  }
}
