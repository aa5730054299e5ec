package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Arrays;
import java.util.Map;

/** Collects the body of one request, within the size limit and the memory budget. */
final class RequestBuffer {
  private static final int OVERHEAD_BYTES = 2 << 10;

  /** The target exists as sent, as its path, and decoded with up to two bytes a character. */
  private static final int TARGET_COPY_COUNT = 4;

  /** The body, its encoded rows and the frames that carry them may exist at the same time. */
  private static final int BODY_COPY_COUNT = 3;

  private final HttpRequest head;
  private final Caller caller;
  private final MemoryBudget.Reservation reservation;
  private final long headBytes;
  private byte[] body = new byte[0];
  private int length;

  /**
   * Throws, before any of the body has been read, if the headers show that it cannot be accepted.
   */
  RequestBuffer(HttpRequest head, Caller caller, MemoryBudget.Reservation reservation) {
    this.caller = caller;
    this.head = head;
    this.reservation = reservation;
    headBytes = estimateHeadBytes(head);
    validateEncoding("Content-Encoding", "identity");
    validateEncoding("Transfer-Encoding", "chunked");
    resizeBody(validateLength(HttpUtil.getContentLength(head, 0L)));
  }

  /** A path segment or a query parameter costs about as much as a header. */
  private static long estimateHeadBytes(HttpRequest head) {
    long fieldCount =
        head.headers().size()
            + head.uri().chars().filter(character -> character == '/' || character == '&').count();
    long textBytes = (long) TARGET_COPY_COUNT * head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = headers.next();
      textBytes += header.getKey().length() + header.getValue().length();
    }
    return OVERHEAD_BYTES + textBytes + fieldCount * RequestDecoder.FIELD_OVERHEAD_BYTES;
  }

  private void validateEncoding(String header, String supportedEncoding) {
    for (String encoding : head.headers().getAll(header)) {
      if (!encoding.equalsIgnoreCase(supportedEncoding)) {
        throw new HttpException(
            HttpException.Kind.UNSUPPORTED_MEDIA_TYPE,
            "%s=%s is not supported; send the body uncompressed"
                .formatted(header, Diagnostics.describeValue(encoding)));
      }
    }
  }

  /**
   * Refuses trailers: no endpoint sees them, so one such as {@code Baton-Epoch} would be ignored.
   */
  static void validateTrailers(HttpHeaders trailers) {
    if (!trailers.isEmpty()) {
      throw BatonException.invalid(
          "trailers %s are not supported; send them as headers",
          Diagnostics.describeValue(trailers.names()));
    }
  }

  void appendContent(ByteBuf content) {
    int newLength = validateLength((long) length + content.readableBytes());
    if (newLength > body.length) {
      resizeBody(Math.clamp(2L * body.length, newLength, Limits.MAX_REQUEST_BYTES));
    }
    content.readBytes(body, length, newLength - length);
    length = newLength;
  }

  Request toRequest() {
    return new Request(
        caller,
        head.method(),
        RequestTarget.parse(head.uri()),
        head.headers(),
        length == body.length ? body : Arrays.copyOf(body, length),
        headBytes,
        reservation);
  }

  private void resizeBody(int capacity) {
    reservation.ensureBytes(headBytes + (long) BODY_COPY_COUNT * capacity);
    body = Arrays.copyOf(body, capacity);
  }

  private static int validateLength(long byteCount) {
    if (byteCount > Limits.MAX_REQUEST_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the request body has at least %d bytes; the limit is %d (16 MiB)"
              .formatted(byteCount, Limits.MAX_REQUEST_BYTES));
    }
    return (int) byteCount;
  }
}
