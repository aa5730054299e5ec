package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.message.ProducerId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A server's copy of the {@link RetiredLoads}, for a restore of the role store. It takes at most
 * the filter's 8 MiB. Its bits are only ever added, so the versions of the shards do not matter.
 */
public final class RetiredLoadsCache {
  private final Map<String, RetiredLoadsCopy> shardsByPath = new TreeMap<>();
  private long changeCount;
  private int nextRefreshIndex = RetiredLoads.SHARD_COUNT;
  private boolean refreshing;

  /** Adds the ids of {@code document}, which is a shard in the role store. */
  void offerDocument(RoleStore.Document document) {
    if (document.data().length > 0) {
      mergeShard(document.path(), Json.decode(document.data(), RetiredLoads.class));
    }
  }

  void addLoad(ProducerId load) {
    mergeShard(RetiredLoads.getPath(load), RetiredLoads.EMPTY.withLoad(load));
  }

  /** Adds the ids of {@code document}, which is an element of {@link #listDocuments}. */
  public void offerCopy(RoleStore.Document document) {
    mergeShard(
        document.path(), Json.decode(document.data(), RetiredLoadsCopy.class).decompressShard());
  }

  public boolean mayContain(ProducerId load) {
    RetiredLoadsCopy copy = shardsByPath.get(RetiredLoads.getPath(load));
    return copy != null && copy.decompressShard().mayContain(load);
  }

  private void mergeShard(String path, RetiredLoads shard) {
    RetiredLoadsCopy copy = shardsByPath.get(path);
    RetiredLoads known = copy == null ? RetiredLoads.EMPTY : copy.decompressShard();
    RetiredLoads merged = known.withLoads(shard);
    if (!Arrays.equals(merged.bits(), known.bits())) {
      shardsByPath.put(path, RetiredLoadsCopy.compressShard(merged));
      changeCount++;
    }
  }

  /** Makes the following calls of {@link #refreshNextShard} read every shard. */
  void startRefresh() {
    nextRefreshIndex = 0;
  }

  void refreshNextShard(RoleStore store) {
    int index = nextRefreshIndex;
    if (refreshing || index == RetiredLoads.SHARD_COUNT) {
      return;
    }
    refreshing = true;
    store.read(
        RetiredLoads.getShardPath(index),
        document -> {
          refreshing = false;
          if (document != null && index == nextRefreshIndex) {
            offerDocument(document);
            nextRefreshIndex++;
          }
        });
  }

  /** Returns a number that increases with every change. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns a {@link RetiredLoadsCopy} of each shard that is not empty. */
  public List<CachedDocument> listDocuments() {
    return shardsByPath.entrySet().stream()
        .map(shard -> new CachedDocument(shard.getKey(), 1, shard.getValue()))
        .toList();
  }
}
