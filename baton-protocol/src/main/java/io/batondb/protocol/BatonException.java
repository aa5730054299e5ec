package io.batondb.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expected failure, with the code that reports it on the wire. */
public class BatonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public BatonException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns an {@link ErrorCode#INVALID_REQUEST} with a formatted message. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of the client.
  public static BatonException invalid(String format, @Nullable Object... arguments) {
    return new BatonException(ErrorCode.INVALID_REQUEST, format.formatted(arguments));
  }

  /** Returns an {@link ErrorCode#CONFLICT} with a formatted message. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static BatonException conflict(String format, @Nullable Object... arguments) {
    return new BatonException(ErrorCode.CONFLICT, format.formatted(arguments));
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  /** Returns an exception with the same code whose message begins with {@code context}. */
  public BatonException withContext(String context) {
    return new BatonException(getCode(), context + ": " + getMessage());
  }
}
