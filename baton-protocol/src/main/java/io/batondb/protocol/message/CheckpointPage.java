package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.schema.RowPage;

/**
 * A page of a checkpoint's snapshot. Replicas with equal contents return equal pages.
 *
 * @param digest a hash of the page's keys, versions and values
 * @param page has no rows unless they were asked for
 */
public record CheckpointPage(int rowCount, int byteCount, long digest, RowPage page)
    implements Message {
  @Override
  public int countPageBytes() {
    return page.rows().length();
  }
}
