package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.SalvagePage;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Reads a page of a damaged segment, on a reader thread. It returns a row only if every file that
 * may have its key is readable there, so never an overwritten or deleted one.
 */
record SalvageReader(ReadQueue.Read read, byte @Nullable [] toKey) {
  /** The key after a gap may be longer than the one before it. */
  private static final int MIN_SEARCH_KEY_BYTES = 128;

  SalvagePage readPage(byte[] fromKey) throws IOException, RocksDBException {
    var rows = new RowBlock.Builder();
    byte[] nextKey = fromKey;
    KeyInterval interval = createInterval(fromKey);
    try (var sources = new RowSources(read, interval)) {
      var reader = new PageReader(read, interval, sources, RowSources.Mode.POOLED);
      for (int count = 0;
          count < read.query().limit() && rows.getByteCount() < Limits.MAX_PAGE_BYTES;
          count++) {
        StoredRow row = reader.findNextRow();
        if (row == null) {
          return new SalvagePage(rows.build(), null, null);
        }
        Retention.Visibility visibility = row.getVisibility(read.query().retention());
        if (visibility != Retention.Visibility.ABSENT) {
          row.appendTo(rows, visibility == Retention.Visibility.TOMBSTONE);
        }
        byte[] key = row.copyOrderedKey();
        nextKey = Arrays.copyOf(key, key.length + 1);
      }
      return new SalvagePage(rows.build(), null, nextKey);
    } catch (RocksDBException | DamagedRunException failure) {
      requireDamage(failure);
      return new SalvagePage(rows.build(), nextKey, findReadableKey(nextKey));
    }
  }

  private KeyInterval createInterval(byte[] fromKey) {
    return new KeyInterval(fromKey, toKey, false, false);
  }

  /** Treats keys as numbers: increases the distance from {@code gapKey}, and then bisects it. */
  private byte @Nullable [] findReadableKey(byte[] gapKey) throws IOException, RocksDBException {
    int length = Math.max(MIN_SEARCH_KEY_BYTES, gapKey.length + Long.BYTES);
    BigInteger end = BigInteger.ONE.shiftLeft(length * Byte.SIZE);
    var low = new BigInteger(1, Arrays.copyOf(gapKey, length));
    BigInteger high = end;
    for (BigInteger step = BigInteger.ONE; high.subtract(low).bitLength() > 1; ) {
      // Between sparse hashes, a doubled step could pass intact rows and land in the next gap.
      step =
          step.add(
              step.bitLength() > (length - RowFormat.HASH_BYTES) * Byte.SIZE
                  ? step.shiftRight(4)
                  : step);
      BigInteger candidate = low.add(step).min(low.add(high).shiftRight(1));
      if (canReadFrom(toBytes(candidate, length))) {
        high = candidate;
      } else {
        low = candidate;
      }
    }
    byte[] key = toBytes(high, length);
    return high.equals(end) || (toKey != null && Arrays.compareUnsigned(key, toKey) >= 0)
        ? null
        : key;
  }

  private static byte[] toBytes(BigInteger number, int length) {
    return Arrays.copyOfRange(number.setBit(length * Byte.SIZE).toByteArray(), 1, length + 1);
  }

  private boolean canReadFrom(byte[] key) throws IOException, RocksDBException {
    KeyInterval interval = createInterval(key);
    try (var sources = new RowSources(read, interval)) {
      new PageReader(read, interval, sources, RowSources.Mode.POOLED).findNextRow();
      return true;
    } catch (RocksDBException | DamagedRunException failure) {
      requireDamage(failure);
      return false;
    }
  }

  private static void requireDamage(Exception failure) throws RocksDBException {
    if (failure instanceof RocksDBException cause && !StoreDirectory.isDamage(cause)) {
      throw cause;
    }
  }
}
