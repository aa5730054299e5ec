package io.batondb.producer.load;

import org.jspecify.annotations.Nullable;

/**
 * How far a load has come.
 *
 * @param nextChunk the first chunk, from 1, that the Active has not committed in every partition
 * @param replicatedChunk the last chunk that the Standby has in every partition, or 0; null if
 *     there is no Standby or it has not answered
 */
public record LoadProgress(long nextChunk, @Nullable Long replicatedChunk) {
  /** Returns whether the Standby is known to have every committed chunk. */
  public boolean hasStandbyCaughtUp() {
    return replicatedChunk != null && replicatedChunk >= nextChunk - 1;
  }
}
