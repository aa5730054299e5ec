package io.batondb.cql.server;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;

/** Bounds the estimated memory of the requests in progress. */
final class RequestBudget {
  private final long capacityBytes;
  private long usedBytes;

  RequestBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Throws OVERLOADED if there is no room. */
  void reserveBytes(long byteCount) {
    if (usedBytes + byteCount > capacityBytes) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "the server's CQL requests have no room for %d bytes: usedBytes=%d, capacityBytes=%d; retry later"
              .formatted(byteCount, usedBytes, capacityBytes));
    }
    usedBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }
}
