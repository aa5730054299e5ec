package io.batondb.protocol.message;

/**
 * The one request through which every path writes. The response is a {@link WriteResponse}.
 *
 * @param catalogVersion the version of the catalog that the rows were encoded with
 * @param deadlineMillis the agreed time from which no leader admits it, or {@link #NO_DEADLINE}.
 *     Unlike the timeout, it also covers the network and a paused receiver.
 */
public record WriteRequest(
    int partition,
    long epoch,
    long catalogVersion,
    Batch batch,
    int timeoutMillis,
    long deadlineMillis)
    implements RelayRequest.Relayable, TimedRequest {
  public static final long NO_DEADLINE = 0;

  public WriteRequest(
      int partition, long epoch, long catalogVersion, Batch batch, int timeoutMillis) {
    this(partition, epoch, catalogVersion, batch, timeoutMillis, NO_DEADLINE);
  }

  public WriteRequest(int partition, long epoch, long catalogVersion, Batch batch) {
    this(partition, epoch, catalogVersion, batch, NO_TIMEOUT);
  }

  public WriteRequest withEpoch(long newEpoch) {
    return new WriteRequest(
        partition, newEpoch, catalogVersion, batch, timeoutMillis, deadlineMillis);
  }

  @Override
  public WriteRequest withTimeoutMillis(int newTimeoutMillis) {
    return new WriteRequest(
        partition, epoch, catalogVersion, batch, newTimeoutMillis, deadlineMillis);
  }

  @Override
  public int countPayloadBytes() {
    return batch.countPayloadBytes();
  }
}
