package io.batondb.storage.rows.table;

/**
 * Encodes sorted entries as one block. A key omits the prefix that it shares with the previous one,
 * except at a restart point. The offsets of those follow the entries, for binary search.
 */
final class BlockBuilder {
  private final int restartInterval;
  private final ByteSink content = new ByteSink();
  private final ByteSink restartOffsets = new ByteSink();
  private int entryCount;

  BlockBuilder(int restartInterval) {
    this.restartInterval = restartInterval;
  }

  /** Adds an entry whose {@code key} starts with {@code sharedLength} bytes of the previous key. */
  void addEntry(ByteSink key, int sharedLength, byte[] value, int valueOffset, int valueLength) {
    int omittedLength = sharedLength;
    if (entryCount++ % restartInterval == 0) {
      restartOffsets.appendInt(content.getLength());
      omittedLength = 0;
    }
    content
        .appendVarint(omittedLength)
        .appendVarint(key.getLength() - omittedLength)
        .appendVarint(valueLength)
        .appendBytes(key.getData(), omittedLength, key.getLength() - omittedLength)
        .appendBytes(value, valueOffset, valueLength);
  }

  void addEntry(ByteSink key, ByteSink value) {
    addEntry(key, 0, value.getData(), 0, value.getLength());
  }

  int getByteCount() {
    return content.getLength();
  }

  /** Returns the block, which needs at least one entry. It is valid until {@link #clear}. */
  ByteSink finishBlock() {
    return content
        .appendBytes(restartOffsets)
        .appendInt(restartOffsets.getLength() / Integer.BYTES);
  }

  void clear() {
    content.setLength(0);
    restartOffsets.setLength(0);
    entryCount = 0;
  }
}
