package io.batondb.protocol.runtime;

import io.batondb.protocol.Message;

/** Receives the events of connections, on the owner thread. */
public interface ConnectionListener {
  void onMessage(Connection connection, Message message);

  /** Called exactly once per connection, after its last message, also if it never opened. */
  void onClose(Connection connection);
}
