package io.batondb.cql.system;

import com.datastax.oss.protocol.internal.ProtocolConstants.DataType;
import com.datastax.oss.protocol.internal.response.result.RawType;
import io.batondb.cql.value.WireValues;
import io.batondb.protocol.schema.ColumnType;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The type of a system table's column. Only these have addresses and collections. */
enum SystemType {
  TEXT,
  INT,
  DOUBLE,
  BOOLEAN,
  UUID,
  BLOB,
  INET,
  /** Of text, with a {@code List} as its value, like {@link #SET}. */
  LIST,
  SET,
  /** From text to text. */
  MAP;

  RawType getRawType() {
    RawType text = WireValues.getRawType(ColumnType.TEXT);
    return switch (this) {
      case INET -> Objects.requireNonNull(RawType.PRIMITIVES.get(DataType.INET));
      case LIST -> new RawType.RawList(text);
      case SET -> new RawType.RawSet(text);
      case MAP -> new RawType.RawMap(text, text);
      default -> WireValues.getRawType(ColumnType.valueOf(name()));
    };
  }

  ByteBuffer encodeValue(Object value) {
    return switch (value) {
      case InetAddress address -> ByteBuffer.wrap(address.getAddress());
      case List<?> list -> encodeCollection(list.size(), list.stream());
      case Map<?, ?> map ->
          encodeCollection(
              map.size(),
              map.entrySet().stream()
                  .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue())));
      default -> WireValues.encode(ColumnType.valueOf(name()), value);
    };
  }

  private static ByteBuffer encodeCollection(int size, Stream<?> elements) {
    List<byte[]> texts =
        elements.map(element -> element.toString().getBytes(StandardCharsets.UTF_8)).toList();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            Integer.BYTES + texts.stream().mapToInt(text -> Integer.BYTES + text.length).sum());
    buffer.putInt(size);
    texts.forEach(text -> buffer.putInt(text.length).put(text));
    return buffer.flip();
  }
}
