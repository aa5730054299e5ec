package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Limits;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkHashesTest {
  private static final int WINDOW = Limits.CHUNK_HASH_WINDOW;

  private final long[] hashesBySequence = new SplittableRandom(1).longs(4 * WINDOW).toArray();

  private long[] addHashes(int firstSequence, int lastSequence) {
    long[] hashes = ContentHashes.EMPTY;
    for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
      hashes = ChunkHashes.addHash(hashes, sequence, hashesBySequence[sequence]);
    }
    return hashes;
  }

  @ParameterizedTest(name = "lastSequence={0}")
  @ValueSource(ints = {2, 3, WINDOW, WINDOW + 1, WINDOW + 2, 3 * WINDOW})
  void windowHasTheLastHashesAndTheDigestOfTheAnchor(int lastSequence) {
    long[] anchor = addHashes(1, lastSequence);
    long[] window = addHashes(2, lastSequence);

    assertThat(window).hasSizeLessThanOrEqualTo(WINDOW + 2);
    for (int sequence = 2; sequence < hashesBySequence.length; sequence++) {
      long expected = sequence <= lastSequence ? hashesBySequence[sequence] : ContentHashes.UNKNOWN;
      assertThat(ChunkHashes.findHash(anchor, sequence)).isEqualTo(expected);
      assertThat(ChunkHashes.findHash(window, sequence))
          .isEqualTo(sequence > lastSequence - WINDOW ? expected : ContentHashes.UNKNOWN);
    }
    long digest = ChunkHashes.computeDigest(window, lastSequence);
    assertThat(ChunkHashes.computeDigest(anchor, lastSequence)).isEqualTo(digest).isNotZero();
    hashesBySequence[2]++;
    assertThat(ChunkHashes.computeDigest(addHashes(1, lastSequence), lastSequence))
        .isNotEqualTo(digest);
  }

  @Test
  void windowCoversFortySecondsOfAHundredChunksPerSecond() {
    long[] window = ContentHashes.EMPTY;
    for (int sequence = 2; sequence <= 10_000; sequence++) {
      window = ChunkHashes.addHash(window, sequence, sequence);
    }
    long firstSequence = ChunkHashes.findFirstHashedSequence(window, 10_000);

    assertThat(firstSequence).isLessThanOrEqualTo(6000);
    assertThat(ChunkHashes.findHash(window, firstSequence)).isEqualTo(firstSequence);
    assertThat(ChunkHashes.findHash(window, firstSequence - 1)).isEqualTo(ContentHashes.UNKNOWN);
  }

  @Test
  void chunksWithoutAHashLeaveTheDigestUnknown() {
    long[] window = addHashes(5, 7);

    assertThat(ChunkHashes.computeDigest(ContentHashes.EMPTY, 4)).isEqualTo(ContentHashes.UNKNOWN);
    assertThat(ChunkHashes.computeDigest(window, 7)).isEqualTo(ContentHashes.UNKNOWN);
    assertThat(ChunkHashes.findHash(window, 4)).isEqualTo(ContentHashes.UNKNOWN);
    assertThat(ChunkHashes.findHash(window, 5)).isEqualTo(hashesBySequence[5]);
  }

  @Test
  void storedSkipOverAMillionChunksTakesNoMemoryForThem() {
    long[] hashes = ChunkHashes.addHash(addHashes(1, 1), Limits.MAX_CHUNK_COUNT, 7);
    assertThat(hashes.length).isLessThan(Limits.CHUNK_HASH_WINDOW);
    assertThat(ChunkHashes.findHash(hashes, Limits.MAX_CHUNK_COUNT)).isEqualTo(7);
  }
}
