package io.batondb.cql.syntax;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A refusal with the error class that Cassandra has for it. The statement has had no effect. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation would be a runtime dependency.
public final class CqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int code;

  /** {@code code} is one of {@link ErrorCode} whose response has only a message. */
  public CqlException(int code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.code = code;
  }

  public static CqlException syntax(String format, @Nullable Object... arguments) {
    return new CqlException(ErrorCode.SYNTAX_ERROR, format.formatted(arguments));
  }

  public static CqlException invalid(String format, @Nullable Object... arguments) {
    return new CqlException(ErrorCode.INVALID, format.formatted(arguments));
  }

  public static CqlException configuration(String format, @Nullable Object... arguments) {
    return new CqlException(ErrorCode.CONFIG_ERROR, format.formatted(arguments));
  }

  public static CqlException protocol(String format, @Nullable Object... arguments) {
    return new CqlException(ErrorCode.PROTOCOL_ERROR, format.formatted(arguments));
  }

  /** Refuses {@code feature}, which Cassandra has and the subset lacks. */
  public static CqlException unsupported(String feature) {
    return invalid("BatonDB does not support %s", feature);
  }

  public int getCode() {
    return code;
  }
}
