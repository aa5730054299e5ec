package io.batondb.protocol.message;

import io.batondb.protocol.Feature;
import io.batondb.protocol.Message;

/**
 * A request, or the response to it, with the id that pairs them. Every request gets exactly one
 * response unless the connection closes. Responses may come in any order. Messages without an
 * envelope are notifications.
 *
 * @param requestId unique per connection
 */
public record Envelope(long requestId, Message body) implements Message {
  @Override
  public int countPageBytes() {
    return body.countPageBytes();
  }

  @Override
  public Feature getFeature() {
    return body.getFeature();
  }
}
