package io.batondb.cli.load;

import io.batondb.protocol.BatonException;

/**
 * How many bad rows a load may skip.
 *
 * @param needsValidMajority whether the bad rows of the whole input must not outnumber the valid
 *     ones
 */
record RejectLimit(long maxRowCount, boolean needsValidMajority) {
  /** More bad rows than this point to a wrong file or option, not to a few damaged rows. */
  static final RejectLimit DEFAULT = new RejectLimit(100, true);

  /** Returns whether the load would fail for its share of bad rows, if the input ended here. */
  boolean lacksValidMajority(long rejectedRowCount, long validRowCount) {
    return needsValidMajority && rejectedRowCount > validRowCount;
  }

  /** Throws if the rows that have been read so far exceed the limit, whatever follows them. */
  void validateCounts(long rejectedRowCount, long validRowCount, boolean inputEnded) {
    if (rejectedRowCount > maxRowCount
        || (inputEnded && lacksValidMajority(rejectedRowCount, validRowCount))) {
      throw BatonException.invalid(
          "%d of the first %d rows are bad, which is more than %s; correct the rows in the --rejects file or the options, or raise --max-rejects",
          rejectedRowCount,
          rejectedRowCount + validRowCount,
          rejectedRowCount > maxRowCount ? "--max-rejects=" + maxRowCount : "half");
    }
  }
}
