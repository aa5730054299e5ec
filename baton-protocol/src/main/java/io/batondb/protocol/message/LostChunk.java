package io.batondb.protocol.message;

import java.nio.ByteBuffer;

/**
 * What a replay needs to move a load's cursor over one lost batch.
 *
 * @param previous the load's batches between this sequence and the lost one had no rows and no hash
 * @param contentHash see {@link BatchAttributes#contentHash}
 */
public record LostChunk(long previous, int rowCount, long contentHash) {
  static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

  void writeTo(ByteBuffer buffer) {
    buffer.putLong(previous).putInt(rowCount).putLong(contentHash);
  }

  static LostChunk readFrom(ByteBuffer buffer) {
    return new LostChunk(buffer.getLong(), buffer.getInt(), buffer.getLong());
  }
}
