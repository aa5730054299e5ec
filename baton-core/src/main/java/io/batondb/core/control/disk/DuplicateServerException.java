package io.batondb.core.control.disk;

import io.batondb.core.message.DiskRun;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.ServerInfo;

/** Ends one of two processes that run under one server's name. Its data stays as it is. */
public final class DuplicateServerException extends BatonException {
  private static final long serialVersionUID = 1;

  private DuplicateServerException(String message) {
    super(ErrorCode.CONFLICT, message);
  }

  static DuplicateServerException forNewcomer(ServerInfo server) {
    return new DuplicateServerException(
        "server=%s is already running at address=%s, so this process does not start; correct its name, or to move the server, stop it and run 'baton node set-address'"
            .formatted(server.name(), server.address()));
  }

  static DuplicateServerException forSupersededRun(DiskRun run, long laterStartCount) {
    return new DuplicateServerException(
        "another process has started under this server's name, with startCount=%d after this one's startCount=%d; this process stops and keeps its data; stop the other one, and start this one again"
            .formatted(laterStartCount, run.startCount()));
  }
}
