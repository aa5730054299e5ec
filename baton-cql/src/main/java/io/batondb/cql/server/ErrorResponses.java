package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.WriteType;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import io.batondb.client.Futures;
import io.batondb.cql.syntax.CqlException;
import io.batondb.protocol.BatonException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to errors. After any but WRITE_TIMEOUT and SERVER_ERROR, no row is written. */
final class ErrorResponses {
  private static final Logger LOGGER = LoggerFactory.getLogger(ErrorResponses.class);
  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** Drivers print these numbers, as the replicas that were needed and that have answered. */
  private static final int QUORUM_SIZE = 2;

  private ErrorResponses() {}

  static Error createError(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    String fullMessage = String.valueOf(cause.getMessage());
    String message = fullMessage.substring(0, Math.min(fullMessage.length(), MAX_MESSAGE_LENGTH));
    if (cause instanceof CqlException refusal) {
      return new Error(refusal.getCode(), message);
    }
    if (!(cause instanceof BatonException refusal)) {
      LOGGER.error("a CQL request has failed unexpectedly", cause);
      return new Error(ErrorCode.SERVER_ERROR, cause.getClass().getName() + ": " + message);
    }
    return switch (refusal.getCode()) {
      // No driver's default policy repeats a write of this type.
      case OUTCOME_UNKNOWN ->
          new WriteTimeout(
              message, ConsistencyLevel.LOCAL_QUORUM, 0, QUORUM_SIZE, WriteType.SIMPLE);
      case NOT_ACTIVE, UNAVAILABLE, STALE_EPOCH, SEQUENCE_GAP, NOT_LEADER, UNKNOWN_PRODUCER ->
          new Unavailable(message, ConsistencyLevel.LOCAL_QUORUM, QUORUM_SIZE, 0);
      case OVERLOADED -> new Error(ErrorCode.OVERLOADED, message);
      case UNAUTHENTICATED -> new Error(ErrorCode.AUTH_ERROR, message);
      case FORBIDDEN -> new Error(ErrorCode.UNAUTHORIZED, message);
      case INVALID_REQUEST, NOT_FOUND, TOO_LARGE, CONFLICT, CHUNK_MISMATCH ->
          new Error(ErrorCode.INVALID, message);
    };
  }
}
