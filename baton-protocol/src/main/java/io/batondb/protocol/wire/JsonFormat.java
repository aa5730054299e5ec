package io.batondb.protocol.wire;

import io.batondb.protocol.Json;
import io.batondb.protocol.message.Message;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The length-prefixed JSON encoding of one message type. Thread-safe. */
final class JsonFormat<T extends Message> {
  private record Encoding(Message message, byte[] data) {}

  private final Class<T> type;

  // A server sends one topology or catalog to thousands of connections in a row.
  private volatile @Nullable Encoding lastEncoding;

  JsonFormat(Class<T> type) {
    this.type = type;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents costs as much as encoding them.
  void writeMessage(T message, ByteBuf buffer) {
    Encoding encoding = lastEncoding;
    if (encoding == null || encoding.message() != message) {
      encoding = new Encoding(message, Json.encode(message));
      lastEncoding = encoding;
    }
    WireFields.writeBytes(encoding.data(), buffer);
  }

  T readMessage(ByteBuf buffer) {
    T message = Json.decode(WireFields.readBytes(buffer), type);
    NullChecker.requireNoNulls("message", message);
    return message;
  }
}
