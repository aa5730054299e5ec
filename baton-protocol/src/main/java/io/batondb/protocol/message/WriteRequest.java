package io.batondb.protocol.message;

/**
 * The one request through which every path writes. The response is a {@link WriteResponse}.
 *
 * @param catalogVersion the version of the catalog that the rows were encoded with
 */
public record WriteRequest(int partition, long epoch, long catalogVersion, Batch batch)
    implements RelayRequest.Relayable {
  @Override
  public int countPayloadBytes() {
    return batch.rows().length();
  }
}
