package io.batondb.server.rolestore;

import io.batondb.core.control.metadata.Documents;
import java.util.List;
import java.util.Set;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.server.watch.WatchManager;
import org.apache.zookeeper.server.watch.WatcherOrBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends no notification for the documents that no server may watch. Each server has one recursive
 * watch and writes its record every second, so their number would grow with the square of the
 * servers. ZooKeeper instantiates this class by name. See journal/role-store-commit.md.
 */
public final class FilteringWatchManager extends WatchManager {
  private static final List<String> UNWATCHED_DIRECTORIES =
      List.of(Documents.SERVERS, Documents.HISTORY);

  /** Returns whether a change of the document at {@code path} causes notifications. */
  static boolean isWatchable(String path) {
    return !UNWATCHED_DIRECTORIES.contains(path.split("/", 2)[0]);
  }

  @Override
  public @Nullable WatcherOrBitSet triggerWatch(
      String node,
      Watcher.Event.EventType type,
      long zxid,
      List<ACL> acl,
      @Nullable WatcherOrBitSet suppressed) {
    return UNWATCHED_DIRECTORIES.stream()
            .anyMatch(directory -> DocumentNodes.isInDirectory(node, directory))
        ? new WatcherOrBitSet(Set.of())
        : super.triggerWatch(node, type, zxid, acl, suppressed);
  }
}
