package io.batondb.server.http;

import io.batondb.producer.PartitionWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Names;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A complete request. {@code reservation} covers its memory until the response has been written.
 *
 * @param headBytes the estimated memory of all but the body
 */
record Request(
    Caller caller,
    HttpMethod method,
    RequestTarget target,
    HttpHeaders headers,
    byte[] body,
    long headBytes,
    MemoryBudget.Reservation reservation) {
  static final String EPOCH_HEADER = "Baton-Epoch";

  /** What some clients send for a request without a body. */
  private static final Set<String> EMPTY_BODIES = Set.of("", "{}", "null");

  private static final int MAX_EMPTY_BODY_BYTES = 8;

  /** Reserves {@code decodedBytes} beside the body. It is cheap enough to call for each row. */
  void reserveDecodedBytes(long decodedBytes) {
    long totalBytes = headBytes + body.length + decodedBytes;
    long stepBytes = totalBytes > MemoryBudget.MAX_SMALL_BYTES ? MemoryBudget.MAX_SMALL_BYTES : 1;
    reservation.ensureBytes(Math.ceilDiv(totalBytes, stepBytes) * stepBytes);
  }

  boolean hasEmptyBody() {
    return body.length <= MAX_EMPTY_BODY_BYTES
        && EMPTY_BODIES.contains(new String(body, StandardCharsets.UTF_8).strip());
  }

  /** Returns the only value of header {@code name}, or null. */
  @Nullable String findHeader(String name) {
    return findOnlyValue(name, headers.getAll(name));
  }

  /** Returns the value for {@link PartitionWrite#requiredEpoch}. */
  long getRequiredEpoch() {
    String text = findHeader(EPOCH_HEADER);
    if (text == null) {
      return PartitionWrite.ANY_EPOCH;
    }
    long epoch = parseNumber(EPOCH_HEADER, text, 0, Long.MAX_VALUE);
    if (epoch == 0) {
      throw new BatonException(ErrorCode.STALE_EPOCH, "epoch=0 is older than the first epoch=1");
    }
    return epoch;
  }

  /** Returns the table of a path that starts with {@code /v1/tables/{table}}. */
  String getTableName() {
    String name = target.segments().get(2);
    Names.validate("table", name);
    return name;
  }

  /** Returns the segments that follow {@code /v1/tables/{table}/{collection}}. */
  List<String> getItemSegments() {
    return target.segments().subList(4, target.segments().size());
  }

  static @Nullable String findOnlyValue(String name, List<String> values) {
    if (values.size() > 1) {
      throw BatonException.invalid("%s appears %d times; expected it once", name, values.size());
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  static long parseNumber(String name, String text, long min, long max) {
    try {
      long number = Long.parseLong(text);
      if (number >= min && number <= max) {
        return number;
      }
    } catch (NumberFormatException _) {
      // The error below covers this case.
    }
    throw BatonException.invalid(
        "%s=%s must be an integer from %d to %d", name, Diagnostics.describeValue(text), min, max);
  }
}
