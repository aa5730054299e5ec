package io.batondb.core.partition.stream;

import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Batch;

/**
 * Operations on the array that holds the content hashes of one cursor.
 *
 * <p>{@link ChunkHashes} describes a load's array. A named producer skips sequences, so its array
 * has pairs of a sequence and a hash, the oldest first, for its last {@link Limits#PRODUCER_WINDOW}
 * unconfirmed batches. An inbound link's array has only the source's branch id of its last batch.
 */
final class ContentHashes {
  static final long[] EMPTY = {};

  /** The hash of a batch that has none, or whose hash is no longer kept. */
  static final long UNKNOWN = 0;

  private static final int PAIR_LONGS = 2;

  private ContentHashes() {}

  /** Returns the hash that the sequence of {@code batch} was saved with, or {@link #UNKNOWN}. */
  static long findHash(long[] hashes, Batch batch) {
    return switch (batch.producer().kind()) {
      case CLIENT, INBOUND -> UNKNOWN;
      case NAMED -> findPair(hashes, batch);
      case LOAD -> ChunkHashes.findHash(hashes, batch.sequence());
    };
  }

  private static long findPair(long[] hashes, Batch batch) {
    for (int offset = 0; offset < hashes.length; offset += PAIR_LONGS) {
      if (hashes[offset] == batch.sequence()) {
        return hashes[offset + 1];
      }
    }
    return UNKNOWN;
  }

  /** Returns whether {@code batch} has a value for {@link #addHash}. */
  static boolean hasHash(Batch batch) {
    return batch.attributes().contentHash() != UNKNOWN || batch.attributes().sourceBranchId() != 0;
  }

  /** Adds the hash of {@code batch}, and returns {@code hashes} or a longer copy. */
  static long[] addHash(long[] hashes, Batch batch) {
    return switch (batch.producer().kind()) {
      case CLIENT -> hashes;
      case NAMED -> addPair(hashes, batch);
      case LOAD ->
          ChunkHashes.addHash(
              hashes, Math.toIntExact(batch.sequence()), batch.attributes().contentHash());
      case INBOUND -> new long[] {batch.attributes().sourceBranchId()};
    };
  }

  private static long[] addPair(long[] pairs, Batch batch) {
    int start = pairs.length < Limits.PRODUCER_WINDOW * PAIR_LONGS ? 0 : PAIR_LONGS;
    while (start < pairs.length && pairs[start] <= batch.confirmed()) {
      start += PAIR_LONGS;
    }
    long[] result = start == PAIR_LONGS ? pairs : new long[pairs.length - start + PAIR_LONGS];
    System.arraycopy(pairs, start, result, 0, pairs.length - start);
    result[result.length - PAIR_LONGS] = batch.sequence();
    result[result.length - 1] = batch.attributes().contentHash();
    return result;
  }
}
