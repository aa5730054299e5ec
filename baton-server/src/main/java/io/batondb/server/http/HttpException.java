package io.batondb.server.http;

import io.batondb.protocol.ErrorCode;

/**
 * A refusal that exists only in HTTP, and therefore has no {@link ErrorCode}. It is never
 * retryable.
 */
final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The name of a constant is the error's code. */
  enum Kind {
    METHOD_NOT_ALLOWED(405),
    UNSUPPORTED_MEDIA_TYPE(415);

    final int status;

    Kind(int status) {
      this.status = status;
    }
  }

  private final Kind kind;

  HttpException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  Kind getKind() {
    return kind;
  }
}
