package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/** A complete response. Its body is the sequence of {@code parts}, in which an array may recur. */
record Response(int status, String contentType, List<byte[]> parts, Map<String, String> headers) {
  static final String JSON_TYPE = "application/json";

  private static final byte[] LINE_END = {'\n'};
  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.WRAP_EXCEPTIONS);

  Response(int status, String contentType, byte[] body, Map<String, String> headers) {
    this(status, contentType, List.of(body), headers);
  }

  static Response ofJson(int status, Object value) {
    byte[] json = Json.encode(value);
    byte[] body = Arrays.copyOf(json, json.length + 1);
    body[json.length] = '\n';
    return new Response(status, JSON_TYPE, body, Map.of());
  }

  static Response ofJson(Object value) {
    return ofJson(200, value);
  }

  /**
   * Encodes a {@code value} of unknown size, and adds each part to {@code reservation} first.
   *
   * @throws BatonException if the reservation cannot grow
   */
  static Response encodeWithin(MemoryBudget.Reservation reservation, Object value) {
    var parts = new ArrayList<byte[]>();
    WRITER.writeValue(
        new OutputStream() {
          @Override
          public void write(int singleByte) {
            write(new byte[] {(byte) singleByte}, 0, 1);
          }

          @Override
          public void write(byte[] data, int offset, int length) {
            reservation.addBytes(length);
            parts.add(Arrays.copyOfRange(data, offset, offset + length));
          }
        },
        value);
    parts.add(LINE_END);
    return new Response(200, JSON_TYPE, parts, Map.of());
  }

  long countBodyBytes() {
    long byteCount = 0;
    for (byte[] part : parts) {
      byteCount += part.length;
    }
    return byteCount;
  }

  /** Returns the memory of the body, which counts a recurring array once. */
  long countRetainedBytes() {
    long bodyBytes = countBodyBytes();
    return bodyBytes <= MemoryBudget.MAX_SMALL_BYTES
        ? bodyBytes
        : parts.stream().distinct().mapToLong(part -> part.length).sum();
  }

  Response withHeader(String name, String value) {
    var extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new Response(status, contentType, parts, extended);
  }
}
