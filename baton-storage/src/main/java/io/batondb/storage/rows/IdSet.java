package io.batondb.storage.rows;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.stream.LongStream;

/**
 * A sorted set of mostly adjacent ids, as a sparse bitmap. It is small enough to stay in the
 * processor's cache. Thread-safe; a reader sees at least the changes that happened before its call.
 */
final class IdSet extends AbstractSet<Long> {
  private static final int WORD_BITS = 6;

  /**
   * Pairs of a word number and its bits, in ascending order. It is copied to add or remove a pair.
   */
  private volatile long[] words = new long[0];

  /** Returns the index of the pair of {@code id}, or the complement of where it belongs. */
  private static int findWord(long[] pairs, long id) {
    long wordNumber = id >> WORD_BITS;
    int low = 0;
    int high = pairs.length / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle] < wordNumber) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low < pairs.length && pairs[2 * low] == wordNumber ? 2 * low : ~(2 * low);
  }

  boolean containsId(long id) {
    long[] pairs = words;
    int index = findWord(pairs, id);
    return index >= 0 && (pairs[index + 1] & (1L << id)) != 0;
  }

  @Override
  public boolean contains(Object element) {
    return element instanceof Long id && containsId(id);
  }

  @Override
  public synchronized boolean add(Long id) {
    long[] pairs = words;
    int index = findWord(pairs, id);
    if (index >= 0) {
      long previousBits = pairs[index + 1];
      pairs[index + 1] |= 1L << id;
      return pairs[index + 1] != previousBits;
    }
    long[] extended = Arrays.copyOf(pairs, pairs.length + 2);
    System.arraycopy(pairs, ~index, extended, ~index + 2, pairs.length - ~index);
    extended[~index] = id >> WORD_BITS;
    extended[~index + 1] = 1L << id;
    words = extended;
    return true;
  }

  @Override
  public synchronized boolean remove(Object element) {
    if (!(element instanceof Long id) || !containsId(id)) {
      return false;
    }
    long[] pairs = words;
    int index = findWord(pairs, id);
    pairs[index + 1] &= ~(1L << id);
    if (pairs[index + 1] == 0) {
      long[] shortened = Arrays.copyOf(pairs, pairs.length - 2);
      System.arraycopy(pairs, index + 2, shortened, index, shortened.length - index);
      words = shortened;
    }
    return true;
  }

  /** Returns a copy, so the set may change meanwhile. */
  private LongStream streamIds() {
    long[] pairs = words;
    LongStream.Builder ids = LongStream.builder();
    for (int index = 0; index < pairs.length; index += 2) {
      for (long bits = pairs[index + 1]; bits != 0; bits &= bits - 1) {
        ids.add((pairs[index] << WORD_BITS) | Long.numberOfTrailingZeros(bits));
      }
    }
    return ids.build();
  }

  @Override
  public Iterator<Long> iterator() {
    return streamIds().iterator();
  }

  @Override
  public Spliterator<Long> spliterator() {
    return streamIds().spliterator();
  }

  @Override
  public boolean isEmpty() {
    return words.length == 0;
  }

  @Override
  public int size() {
    return (int) streamIds().count();
  }
}
