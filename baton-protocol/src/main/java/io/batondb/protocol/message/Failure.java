package io.batondb.protocol.message;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;

/**
 * The response to a failed request. Without an envelope, it says why the server is closing the
 * connection.
 *
 * @param epoch the epoch of the server's latest role record
 * @param detail for NOT_LEADER, the leader's server id or 0; for SEQUENCE_GAP, the producer's
 *     cursor; for UNKNOWN_PRODUCER, the {@link ProducerId#high} that a new client id can use; else
 *     0
 */
public record Failure(ErrorCode code, String message, long epoch, long detail) implements Message {
  /**
   * Creates a failure that no server's state machine has produced, so it has no epoch and no
   * detail.
   */
  public Failure(ErrorCode code, String message) {
    this(code, message, 0, 0);
  }

  public static Failure fromException(BatonException exception) {
    return new Failure(exception.getCode(), exception.getMessage());
  }

  public BatonException toException() {
    return new BatonException(code, message);
  }
}
