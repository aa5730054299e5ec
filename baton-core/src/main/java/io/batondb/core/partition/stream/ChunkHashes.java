package io.batondb.core.partition.stream;

import static io.batondb.core.partition.stream.ContentHashes.UNKNOWN;

import io.batondb.protocol.Limits;
import io.batondb.protocol.message.ChunkDigests;
import java.util.Arrays;

/**
 * Operations on the array that holds the content hashes of a load's cursor.
 *
 * <p>Only the anchor partition gets a hash with the opening chunk. Its array is indexed by
 * sequence, covers every chunk, and starts with 0. In every other partition the array is a window:
 * the last sequence, the digest of all chunks, and the hashes of the last {@link
 * Limits#CHUNK_HASH_WINDOW} chunks.
 */
final class ChunkHashes {
  private static final int OPENING_SEQUENCE = 1;
  private static final int SEQUENCE_INDEX = 0;
  private static final int DIGEST_INDEX = 1;
  private static final int HEADER_LONGS = 2;
  private static final long[] EMPTY_WINDOW = {OPENING_SEQUENCE, ChunkDigests.INITIAL};

  private ChunkHashes() {}

  private static boolean isWindow(long[] hashes) {
    return hashes.length > 0 && hashes[SEQUENCE_INDEX] != 0;
  }

  /** Returns the hash that {@code sequence} was saved with, or {@link ContentHashes#UNKNOWN}. */
  static long findHash(long[] hashes, long sequence) {
    if (!isWindow(hashes)) {
      return sequence < hashes.length ? hashes[(int) sequence] : UNKNOWN;
    }
    long index = hashes.length - 1 - (hashes[SEQUENCE_INDEX] - sequence);
    return index >= HEADER_LONGS && index < hashes.length ? hashes[(int) index] : UNKNOWN;
  }

  /** Adds {@code hash}, and returns {@code hashes} or a new array. */
  static long[] addHash(long[] hashes, int sequence, long hash) {
    // A gap starts a window, so that the array grows only with the number of saved batches.
    if (isWindow(hashes) || sequence > Math.max(hashes.length, OPENING_SEQUENCE)) {
      return advanceWindow(isWindow(hashes) ? hashes : EMPTY_WINDOW, sequence, hash);
    }
    long[] result =
        sequence < hashes.length ? hashes : Arrays.copyOf(hashes, sequence + sequence / 4 + 1);
    result[sequence] = hash;
    return result;
  }

  private static long[] advanceWindow(long[] window, int sequence, long hash) {
    if (window[SEQUENCE_INDEX] != sequence - 1) {
      return new long[] {sequence, UNKNOWN, hash};
    }
    int keptCount = Math.min(window.length - HEADER_LONGS, Limits.CHUNK_HASH_WINDOW - 1);
    int length = HEADER_LONGS + keptCount + 1;
    long[] result = length == window.length ? window : new long[length];
    result[SEQUENCE_INDEX] = sequence;
    result[DIGEST_INDEX] = ChunkDigests.extendDigest(window[DIGEST_INDEX], hash);
    System.arraycopy(window, window.length - keptCount, result, HEADER_LONGS, keptCount);
    result[result.length - 1] = hash;
    return result;
  }

  /**
   * Returns the digest of all chunks of a cursor at {@code lastSequence}. It is {@link
   * ContentHashes#UNKNOWN} if a chunk was saved without a hash, as version 0.1.0 did outside the
   * anchor partition.
   */
  static long computeDigest(long[] hashes, long lastSequence) {
    if (isWindow(hashes)) {
      return hashes[SEQUENCE_INDEX] == lastSequence ? hashes[DIGEST_INDEX] : UNKNOWN;
    }
    long digest = ChunkDigests.INITIAL;
    for (long sequence = OPENING_SEQUENCE + 1; sequence <= lastSequence; sequence++) {
      digest = ChunkDigests.extendDigest(digest, findHash(hashes, sequence));
    }
    return digest;
  }

  /** Returns the lowest sequence from which every hash up to {@code lastSequence} is kept. */
  static long findFirstHashedSequence(long[] hashes, long lastSequence) {
    long sequence = lastSequence;
    while (sequence > OPENING_SEQUENCE && findHash(hashes, sequence) != UNKNOWN) {
      sequence--;
    }
    return sequence + 1;
  }
}
