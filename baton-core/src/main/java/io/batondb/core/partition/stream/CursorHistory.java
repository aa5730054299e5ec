package io.batondb.core.partition.stream;

import io.netty.buffer.ByteBuf;

/**
 * What only some cursors save.
 *
 * @param receipts as {@link ReceiptLog#getReceipts} returns them
 * @param contentHashes see {@link ContentHashes}
 */
record CursorHistory(long[] receipts, long[] contentHashes) {
  void writeTo(ByteBuf output) {
    StateEncoding.writeLongs(output, receipts);
    StateEncoding.writeLongs(output, contentHashes);
  }

  static CursorHistory readFrom(ByteBuf input) {
    return new CursorHistory(StateEncoding.readLongs(input), StateEncoding.readLongs(input));
  }
}
