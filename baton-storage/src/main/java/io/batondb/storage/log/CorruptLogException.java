package io.batondb.storage.log;

import java.io.IOException;

/** Data that had been synced is damaged or missing, so the log cannot be trusted. */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLogException(String file, long offset, String problem) {
    super("corrupt log at file=%s, offset=%d: %s".formatted(file, offset, problem));
  }
}
