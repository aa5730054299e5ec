package io.batondb.core.partition;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard may ask about bulk loads. */
public interface ShardLoads {
  /**
   * Returns a partition's {@code clock}, raised above the version of every load that has opened.
   */
  long raiseClock(long clock);

  /** Returns the highest version of a load that has opened. */
  long getMaxRowVersion();

  @Nullable LoadRecord findRecord(ProducerId producer);

  /** Returns the loads that opened from {@code startMillis} and before {@code endMillis}. */
  List<LoadRecord> listOpenedBetween(long startMillis, long endMillis);

  /** Returns the loads that are not complete, except those of dropped tables. */
  List<LoadRecord> getOpenLoads();

  /**
   * Requires that the load of {@code chunk} takes it.
   *
   * @throws BatonException CONFLICT if the load has ended without the chunk; UNAVAILABLE if its
   *     state is not known yet
   */
  void requireAccepted(Batch chunk);
}
