package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Reads, with a strong read, a page of a partition's state just after a forced activation. The
 * response is a {@link Response}.
 */
public record CutStateRequest(int partition, int pageIndex) implements PartitionRequest {
  /**
   * One page.
   *
   * @param page null if the state has no such page
   * @param pageCount 0 if the last activation followed a drain
   * @param checksum of all pages; it differs between replicas
   */
  public record Response(byte @Nullable [] page, int pageCount, long checksum) implements Message {}
}
