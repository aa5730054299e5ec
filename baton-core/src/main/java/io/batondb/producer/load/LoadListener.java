package io.batondb.producer.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.WriteResponse;

/** Observes a {@link LoadProducer} on its owner thread. */
public interface LoadListener {
  /**
   * The load is open, and no chunk has been requested from the source yet.
   *
   * @param nextChunk above 1 if the load is resumed. Earlier chunks are read too, but only
   *     compared.
   */
  default void onOpened(LoadRecord load, long nextChunk) {}

  /**
   * One partition has acknowledged its part of a chunk. Parts that it is known to have are not
   * sent.
   */
  default void onPartCommitted(long chunkNumber, WriteResponse response) {}

  /**
   * Every partition has the chunk. Chunks are reported in order, and again after a forced failover
   * has lost them.
   */
  default void onChunkCommitted(long chunkNumber, LoadChunk chunk) {}

  /**
   * The load is closed. {@code progress} says whether the Standby has every chunk. No call follows.
   */
  void onCompleted(LoadProgress progress);

  /** The load has stopped. Saved chunks stay, and the same load id resumes. No call follows. */
  void onFailure(BatonException exception);
}
