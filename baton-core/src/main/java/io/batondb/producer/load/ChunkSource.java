package io.batondb.producer.load;

import io.batondb.protocol.BatonException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The content of a load. It must give the same rows whenever it is asked for the same chunk. */
@FunctionalInterface
public interface ChunkSource {
  /**
   * Reads a chunk, and calls exactly one of the callbacks, at any time and on any thread. It is
   * called on the owner thread, so it must not block, and only after the previous call has been
   * answered.
   *
   * @param chunkNumber from 1. It is usually the previous one plus 1, but after a forced failover
   *     it goes back to the first chunk that the new Active lacks.
   * @param onChunk gets null if the load has fewer chunks
   */
  void readChunk(
      long chunkNumber, Consumer<@Nullable LoadChunk> onChunk, Consumer<BatonException> onFailure);

  /** Like {@link #readChunk}, for a chunk that is only compared, so that no rate limit applies. */
  default void readForComparison(
      long chunkNumber, Consumer<@Nullable LoadChunk> onChunk, Consumer<BatonException> onFailure) {
    readChunk(chunkNumber, onChunk, onFailure);
  }
}
