package io.batondb.cli.load;

import io.batondb.protocol.BatonException;

/**
 * How many bad rows a load may skip.
 *
 * @param needsValidMajority whether the bad rows must never outnumber the valid ones
 */
record RejectLimit(long maxRowCount, boolean needsValidMajority) {
  /** More bad rows than this point to a wrong file or option, not to a few damaged rows. */
  static final RejectLimit DEFAULT = new RejectLimit(100, true);

  /** Throws if the rows that have been read so far exceed the limit. */
  void validateCounts(long rejectedRowCount, long validRowCount) {
    if (rejectedRowCount > maxRowCount
        || (needsValidMajority && rejectedRowCount > validRowCount)) {
      throw BatonException.invalid(
          "%d of the first %d rows are bad, which is more than %s; correct the rows in the --rejects file or the options, or raise --max-rejects",
          rejectedRowCount,
          rejectedRowCount + validRowCount,
          rejectedRowCount > maxRowCount ? "--max-rejects=" + maxRowCount : "half");
    }
  }
}
