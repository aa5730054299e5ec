package io.batondb.protocol.wire;

import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.PartitionRequest;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.json.JsonMapper;

/** The length-prefixed JSON encoding of one message type. Thread-safe. */
final class JsonFormat<T extends Message> {
  private record Encoding(Message message, byte[] data) {}

  /** Loaded by servers only. Each token of a request may become an object. */
  private static final class RequestMapper {
    /** Twice that of the largest request, which checks 1,024 lost batches. */
    private static final int MAX_TOKEN_COUNT = 32_768;

    static final JsonMapper INSTANCE =
        Json.createMapper(StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build());
  }

  /** Bounds the decoded size of every other message, to about 100 MB. */
  private static final class LargeMessageMapper {
    private static final int MAX_TOKEN_COUNT = 1 << 21;

    static final JsonMapper INSTANCE =
        Json.createMapper(StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build());
  }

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
    byte[] data = WireFields.readBytes(buffer);
    // A short request cannot exceed the limit, and uses the mapper whose caches are warm.
    boolean limited =
        data.length > RequestMapper.MAX_TOKEN_COUNT
            && (AdminRequest.class.isAssignableFrom(type)
                || PartitionRequest.class.isAssignableFrom(type));
    JsonMapper mapper =
        data.length > LargeMessageMapper.MAX_TOKEN_COUNT
            ? LargeMessageMapper.INSTANCE
            : Json.MAPPER;
    T message = (limited ? RequestMapper.INSTANCE : mapper).readValue(data, type);
    NullChecker.requireNoNulls("message", message);
    return message;
  }
}
