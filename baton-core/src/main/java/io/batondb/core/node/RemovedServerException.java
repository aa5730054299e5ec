package io.batondb.core.node;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;

/** Ends a server that the operator has removed from its pair. */
public final class RemovedServerException extends BatonException {
  private static final long serialVersionUID = 1;

  RemovedServerException(String serverName) {
    super(ErrorCode.NOT_FOUND, "server=" + serverName + " has been removed from the pair");
  }
}
