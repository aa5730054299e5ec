package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.Error;

/** The class of a response, for the metrics. */
enum Outcome {
  OK,
  /** The driver sends the request again by itself. */
  REPEATED,
  INVALID,
  UNAUTHORIZED,
  PROTOCOL_ERROR,
  OVERLOADED,
  UNAVAILABLE,
  OUTCOME_UNKNOWN,
  SERVER_ERROR;

  static Outcome fromResponse(Message response) {
    if (!(response instanceof Error error)) {
      return OK;
    }
    return switch (error.code) {
      case ErrorCode.UNPREPARED, ErrorCode.IS_BOOTSTRAPPING -> REPEATED;
      case ErrorCode.UNAUTHORIZED, ErrorCode.AUTH_ERROR -> UNAUTHORIZED;
      case ErrorCode.PROTOCOL_ERROR -> PROTOCOL_ERROR;
      case ErrorCode.OVERLOADED -> OVERLOADED;
      case ErrorCode.UNAVAILABLE -> UNAVAILABLE;
      case ErrorCode.WRITE_TIMEOUT -> OUTCOME_UNKNOWN;
      case ErrorCode.SERVER_ERROR -> SERVER_ERROR;
      default -> INVALID;
    };
  }
}
