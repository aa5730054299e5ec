package io.batondb.protocol.message;

import io.batondb.protocol.Message;
import io.batondb.protocol.schema.RowPage;

/**
 * A page of rows.
 *
 * @param stalenessMillis 0 for a strong read, else the age of the newest stream record that the
 *     replica has applied
 */
public record ReadResponse(RowPage page, long stalenessMillis) implements Message {
  @Override
  public int countPageBytes() {
    return page.rows().length();
  }
}
