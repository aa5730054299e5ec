package io.batondb.protocol.cluster;

import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far an upgrade of a pair has come.
 *
 * @param targetLevel the highest level that one of the servers supports
 * @param blockers why the level cannot be raised to {@code targetLevel}
 */
public record UpgradeStatus(
    int featureLevel, int targetLevel, List<Server> servers, List<String> blockers)
    implements Message {
  /** {@code release} is that of the server's last start, or null if it has registered none. */
  public record Server(String name, String cluster, @Nullable Release release) {}
}
