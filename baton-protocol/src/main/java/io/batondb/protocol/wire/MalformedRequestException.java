package io.batondb.protocol.wire;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;

/** The body of a complete envelope is refused. The messages that follow it can still be decoded. */
public final class MalformedRequestException extends BatonException {
  private static final long serialVersionUID = 1;

  private final long requestId;

  MalformedRequestException(long requestId, BatonException cause) {
    super(cause.getCode(), cause.getMessage());
    this.requestId = requestId;
  }

  public Envelope toResponse() {
    return new Envelope(requestId, Failure.fromException(this));
  }
}
