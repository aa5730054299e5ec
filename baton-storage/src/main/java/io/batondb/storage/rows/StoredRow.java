package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A flyweight over one ordered key and its value, in the layout of {@link RowFormat}. */
final class StoredRow {
  private byte[] keyData = new byte[0];
  private int keyOffset;
  private int keyEnd;
  private byte[] valueData = new byte[0];
  private int valueOffset;
  private int valueEnd;

  void wrapKey(byte[] data, int offset, int length) {
    keyData = data;
    keyOffset = offset;
    keyEnd = offset + length;
  }

  void wrapValue(byte[] data, int offset, int length) {
    valueData = data;
    valueOffset = offset;
    valueEnd = offset + length;
  }

  int compareKey(StoredRow other) {
    return Arrays.compareUnsigned(
        keyData, keyOffset, keyEnd, other.keyData, other.keyOffset, other.keyEnd);
  }

  int compareKey(byte[] orderedKey) {
    return Arrays.compareUnsigned(keyData, keyOffset, keyEnd, orderedKey, 0, orderedKey.length);
  }

  /** Returns whether this mutation replaces {@code earlier}: the bytewise greater value wins. */
  boolean supersedes(StoredRow earlier) {
    return earlier.getKind() == RowFormat.KIND_REMOVAL
        || Arrays.compareUnsigned(
                valueData,
                valueOffset,
                valueEnd,
                earlier.valueData,
                earlier.valueOffset,
                earlier.valueEnd)
            > 0;
  }

  /** Compares the version, the position and the kind. */
  int compareValueHeader(StoredRow other) {
    return Arrays.compareUnsigned(
        valueData,
        valueOffset,
        valueOffset + RowFormat.VALUE_HEADER_BYTES,
        other.valueData,
        other.valueOffset,
        other.valueOffset + RowFormat.VALUE_HEADER_BYTES);
  }

  /**
   * Returns the number of leading bytes that this key shares with {@code lowerKey[0, length)}, or
   * -1 unless it is above that.
   */
  int findMismatchAbove(byte[] lowerKey, int length) {
    int index = Arrays.mismatch(keyData, keyOffset, keyEnd, lowerKey, 0, length);
    boolean above =
        index == length
            || (index >= 0
                && index < getKeyLength()
                && Byte.compareUnsigned(keyData[keyOffset + index], lowerKey[index]) > 0);
    return above ? index : -1;
  }

  long getHash() {
    return RowFormat.getLong(keyData, keyOffset);
  }

  /** Returns the length of the ordered key. */
  int getKeyLength() {
    return keyEnd - keyOffset;
  }

  byte[] getValueData() {
    return valueData;
  }

  int getValueOffset() {
    return valueOffset;
  }

  /** Returns the length of the value, with its header. */
  int getValueLength() {
    return valueEnd - valueOffset;
  }

  /** Writes the key without its hash, which follows {@code prefixBytes}. */
  void writeKeyWithoutHash(ByteBuffer output, int prefixBytes) {
    if (prefixBytes > 0) {
      output.put(keyData, keyOffset, prefixBytes);
    }
    int rowKeyOffset = keyOffset + prefixBytes + RowFormat.HASH_BYTES;
    output.put(keyData, rowKeyOffset, keyEnd - rowKeyOffset);
  }

  /**
   * Copies the ordered key to the start of {@code buffer} or of a larger array, and returns that.
   */
  byte[] copyOrderedKey(byte[] buffer) {
    byte[] target = buffer.length < getKeyLength() ? new byte[getKeyLength()] : buffer;
    System.arraycopy(keyData, keyOffset, target, 0, getKeyLength());
    return target;
  }

  /** Returns a tombstone with this key, {@code version} and {@code position}. It shares the key. */
  StoredRow createTombstone(long version, long position) {
    byte[] value = new byte[RowFormat.VALUE_HEADER_BYTES];
    RowFormat.putValueHeader(value, 0, version, position, RowFormat.KIND_TOMBSTONE);
    var tombstone = new StoredRow();
    tombstone.wrapKey(keyData, keyOffset, getKeyLength());
    tombstone.wrapValue(value, 0, value.length);
    return tombstone;
  }

  StoredRow createCopy() {
    var copy = new StoredRow();
    copy.wrapKey(copyOrderedKey(), 0, getKeyLength());
    copy.wrapValue(Arrays.copyOfRange(valueData, valueOffset, valueEnd), 0, getValueLength());
    return copy;
  }

  byte getKind() {
    return valueData[valueOffset + RowFormat.KIND_OFFSET];
  }

  boolean isRangeDelete() {
    return RangeKeys.isRangeKey(keyData, keyOffset + RowFormat.HASH_BYTES);
  }

  byte[] copyRowKey() {
    return Arrays.copyOfRange(keyData, keyOffset + RowFormat.HASH_BYTES, keyEnd);
  }

  byte[] copyOrderedKey() {
    return Arrays.copyOfRange(keyData, keyOffset, keyEnd);
  }

  /** Returns the row key. */
  byte[] appendTo(RowBlock.Builder page, boolean tombstone) {
    byte[] value =
        tombstone
            ? null
            : Arrays.copyOfRange(valueData, valueOffset + RowFormat.VALUE_HEADER_BYTES, valueEnd);
    byte[] key = copyRowKey();
    page.add(key, value, getVersion());
    return key;
  }

  long getExpiryMicros(@Nullable ExpiryRule rule) {
    return rule == null
        ? ExpiryRule.NEVER
        : rule.getExpiryMicros(
            getVersion(),
            keyData,
            keyOffset + RowFormat.HASH_BYTES,
            valueData,
            valueOffset + RowFormat.VALUE_HEADER_BYTES,
            valueEnd);
  }

  Retention.Visibility getVisibility(Retention retention) {
    return getKind() == RowFormat.KIND_REMOVAL
        ? Retention.Visibility.ABSENT
        : retention.getVisibility(
            getKind() == RowFormat.KIND_TOMBSTONE, getVersion(), getExpiryMicros(retention.rule()));
  }

  long getVersion() {
    return RowFormat.getVersion(valueData, valueOffset);
  }

  long getPosition() {
    return RowFormat.getLong(valueData, valueOffset + Long.BYTES);
  }

  int getByteCount() {
    return keyEnd - keyOffset + valueEnd - valueOffset;
  }
}
