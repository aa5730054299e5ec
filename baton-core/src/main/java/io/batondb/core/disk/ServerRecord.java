package io.batondb.core.disk;

import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.ServerLog;

/**
 * What a server last told the role store about its disk.
 *
 * @param durableSequence see {@link ServerLog#getDurableSequence}
 * @param timeMillis the server's wall clock
 */
public record ServerRecord(long diskId, long generation, long durableSequence, long timeMillis) {
  static ServerRecord create(DiskIdentity identity, NodeEnvironment environment) {
    return new ServerRecord(
        identity.diskId(),
        identity.generation(),
        environment.logStore().getDurableSequence(),
        environment.scheduler().getWallMillis());
  }
}
