package io.batondb.producer.loss;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads the {@link StoredLoads} of each other export once, for all keys that need them. */
final class StoredLoadCache {
  private final ActivePartition partition;
  private final Map<Long, StoredLoads> loadsByEpoch = new HashMap<>();
  private final Map<Long, List<Consumer<StoredLoads>>> callbacksByEpoch = new HashMap<>();

  StoredLoadCache(ActivePartition partition) {
    this.partition = partition;
  }

  void readLoads(long epoch, Consumer<StoredLoads> onRead) {
    StoredLoads cached = loadsByEpoch.get(epoch);
    if (cached != null) {
      onRead.accept(cached);
      return;
    }
    List<Consumer<StoredLoads>> callbacks =
        callbacksByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>());
    callbacks.add(onRead);
    if (callbacks.size() == 1) {
      var loads = new StoredLoads(partition, epoch);
      loads.readMarkers(() -> {
        loadsByEpoch.put(epoch, loads);
        callbacks.forEach(callback -> callback.accept(loads));
      });
    }
  }
}
