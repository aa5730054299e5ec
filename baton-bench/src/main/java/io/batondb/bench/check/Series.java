package io.batondb.bench.check;

import io.batondb.client.KeyRange;
import io.batondb.protocol.Receipt;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one thread of the generator writes, with the outcome of every write. That thread
 * owns it.
 */
public sealed interface Series permits ScanSeries, SharedKeys {
  /** A write that has been recorded as sent. */
  interface Write {
    ScanRows.Row getRow();

    /** Returns whether to delete the key of {@link #getRow}. */
    boolean isDelete();

    /** Records the acknowledgement. {@code receipt} is null if it is not the pair's. */
    void markAcknowledged(@Nullable Receipt receipt);

    /**
     * Records that the write was not applied and never will be. A write of unknown outcome needs no
     * call.
     */
    void markRefused();
  }

  /**
   * A strong query, with the writes that were acknowledged before it began. It ends with one call
   * of either method.
   */
  interface Read {
    KeyRange getRange();

    /**
     * Adds a finding unless {@code rows}, whose values are in schema order, are a correct answer.
     */
    void checkResponse(List<@Nullable Object[]> rows);

    default void markFailed() {}
  }

  int getId();

  Write beginWrite(RandomGenerator random);

  Read beginRead(RandomGenerator random);

  /**
   * Takes a row of the final scan. Once writes have ended, several threads may call it, each for
   * other rows. The scan began at {@code readMillis}.
   */
  void recordStoredRow(int index, @Nullable Object[] values, int readMillis);

  /**
   * After the final scan, adds a finding for each lost write, and returns the number of
   * acknowledged writes that it could check.
   */
  long checkWrites();
}
