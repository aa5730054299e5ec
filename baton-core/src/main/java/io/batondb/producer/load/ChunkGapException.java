package io.batondb.producer.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;

/** A SEQUENCE_GAP: the load must continue from an earlier chunk. */
public final class ChunkGapException extends BatonException {
  private static final long serialVersionUID = 1;

  private final long nextChunk;

  ChunkGapException(String loadId, long nextChunk) {
    super(
        ErrorCode.SEQUENCE_GAP,
        "loadId=%s must continue from nextChunk=%d".formatted(loadId, nextChunk));
    this.nextChunk = nextChunk;
  }

  public long getNextChunk() {
    return nextChunk;
  }
}
