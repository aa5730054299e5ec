package io.batondb.protocol;

/**
 * Why a request failed. Except for {@link #OUTCOME_UNKNOWN}, the attempt that got the error had no
 * effect. The ordinal is sent on the wire, so constants are only ever appended.
 */
public enum ErrorCode {
  /** The cluster is Standby or ActiveToStandby. */
  NOT_ACTIVE(true),
  /** The server cannot answer yet, for example during an election or without the role store. */
  UNAVAILABLE(true),
  /** A bounded queue is full, or loads and links are yielding. */
  OVERLOADED(true),
  /** The request's epoch is older than the server's. */
  STALE_EPOCH(true),
  /** The request does not continue the producer's cursor. */
  SEQUENCE_GAP(true),
  /** The server does not lead the partition. Applications never see this code. */
  NOT_LEADER(true),
  /** The write may have been applied. A retry under the same producer and sequence is safe. */
  OUTCOME_UNKNOWN(true),
  /** The producer's cursor has expired, so a retry could not be recognized. */
  UNKNOWN_PRODUCER(false),
  /** The chunk number was saved with other content. */
  CHUNK_MISMATCH(false),
  INVALID_REQUEST(false),
  NOT_FOUND(false),
  TOO_LARGE(false),
  /** The request contradicts the current state, for example a table exists with another schema. */
  CONFLICT(false),
  /** TLS or a valid certificate is missing. */
  UNAUTHENTICATED(false),
  /** The certificate lacks the permission for the request. */
  FORBIDDEN(false);

  private final boolean retryable;

  ErrorCode(boolean retryable) {
    this.retryable = retryable;
  }

  public boolean isRetryable() {
    return retryable;
  }
}
