package io.batondb.server.command;

import java.io.IOException;

/**
 * A process that failed to start. The message has several lines: the cause, and the end of the
 * process's log.
 */
public final class StartException extends IOException {
  private static final long serialVersionUID = 1;

  public StartException(String summary, String logTail) {
    super(summary + "\n" + logTail.indent(2).stripTrailing());
  }
}
