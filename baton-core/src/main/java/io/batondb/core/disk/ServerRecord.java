package io.batondb.core.disk;

import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.ServerLog;

/**
 * What a server last told the role store about its disk and its lease.
 *
 * @param durableSequence see {@link ServerLog#getDurableSequence}
 * @param timeMillis the server's wall clock
 * @param renewalAgeMillis the time since the server last asked the role store for a lease; an older
 *     record has none, which reads as 0
 */
public record ServerRecord(
    long diskId, long generation, long durableSequence, long timeMillis, long renewalAgeMillis) {
  static ServerRecord create(
      DiskIdentity identity, NodeEnvironment environment, long renewalAgeMillis) {
    return new ServerRecord(
        identity.diskId(),
        identity.generation(),
        environment.logStore().getDurableSequence(),
        environment.scheduler().getWallMillis(),
        renewalAgeMillis);
  }
}
