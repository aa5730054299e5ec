package io.batondb.protocol.message;

/**
 * The one request through which every path writes. The response is a {@link WriteResponse}.
 *
 * @param catalogVersion the version of the catalog that the rows were encoded with
 * @param previousDigest for a load, the {@link ChunkDigests digest} of the sender's chunks before
 *     this one, which is appended only after the same chunks; 0 for no such condition
 */
public record WriteRequest(
    int partition, long epoch, long catalogVersion, Batch batch, long previousDigest)
    implements RelayRequest.Relayable {
  public WriteRequest {
    if (batch.producer().kind() != ProducerId.Kind.LOAD) {
      previousDigest = ChunkDigests.UNKNOWN;
    }
  }

  public WriteRequest(int partition, long epoch, long catalogVersion, Batch batch) {
    this(partition, epoch, catalogVersion, batch, ChunkDigests.UNKNOWN);
  }

  @Override
  public int countPayloadBytes() {
    return batch.rows().length();
  }
}
