package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ProducerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Retires loads: the controller deletes their records and adds their ids to {@link RetiredLoads} in
 * one transaction. Every server forgets a record once it has read that the role store lacks it.
 */
final class LoadPruner {
  private static final int MAX_BATCH_SIZE = 128;

  private final RoleStore store;
  private final MetadataCache metadata;
  private final BooleanSupplier mayDelete;
  private boolean running;

  LoadPruner(RoleStore store, MetadataCache metadata, BooleanSupplier mayDelete) {
    this.store = store;
    this.metadata = metadata;
    this.mayDelete = mayDelete;
  }

  /** Handles one batch after another, for as long as that makes progress. */
  void pruneLoads() {
    if (running) {
      return;
    }
    List<LoadRecord> loads =
        metadata
            .getLoadStates()
            .listRetirable(metadata.getClusterView()::isDropped, MAX_BATCH_SIZE);
    boolean deleting = mayDelete.getAsBoolean();
    var paths = new TreeSet<String>();
    for (LoadRecord load : loads) {
      paths.add(LoadStates.getPath(load));
      if (deleting) {
        paths.add(RetiredLoads.getPath(LoadStates.getProducer(load)));
      }
    }
    running = !paths.isEmpty();
    Map<String, RoleStore.@Nullable Document> documents = new HashMap<>();
    for (String path : paths) {
      store.read(
          path,
          document -> {
            documents.put(path, document);
            if (documents.size() == paths.size()) {
              running = false;
              if (!documents.containsValue(null)) {
                pruneBatch(loads, documents, deleting);
              }
            }
          });
    }
  }

  private void pruneBatch(
      List<LoadRecord> loads,
      Map<String, RoleStore.@Nullable Document> documents,
      boolean deleting) {
    List<LoadRecord> absentLoads =
        loads.stream()
            .filter(load -> getDocument(documents, LoadStates.getPath(load)).version() == 0)
            .toList();
    if (!absentLoads.isEmpty()) {
      forgetLoads(absentLoads);
    } else if (deleting) {
      running = true;
      store.commit(
          createTransaction(loads, documents),
          outcome -> {
            running = false;
            if (outcome == RoleStore.Outcome.COMMITTED) {
              forgetLoads(loads);
            }
          });
    }
  }

  private void forgetLoads(List<LoadRecord> loads) {
    loads.forEach(metadata.getLoadStates()::forgetLoad);
    pruneLoads();
  }

  private List<RoleStore.Operation> createTransaction(
      List<LoadRecord> loads, Map<String, RoleStore.@Nullable Document> documents) {
    var operations = new ArrayList<RoleStore.Operation>();
    var shards = new TreeMap<String, RetiredLoads>();
    for (LoadRecord load : loads) {
      String path = LoadStates.getPath(load);
      operations.add(new RoleStore.Delete(path, getDocument(documents, path).version()));
      // The id of a dropped table is never used again, so none of its loads can open.
      if (!metadata.getClusterView().isDropped(load.tableId())) {
        ProducerId producer = LoadStates.getProducer(load);
        String shardPath = RetiredLoads.getPath(producer);
        RetiredLoads shard =
            shards.computeIfAbsent(shardPath, _ -> decodeShard(getDocument(documents, shardPath)));
        shards.put(shardPath, shard.withLoad(producer));
      }
    }
    shards.forEach((path, shard) ->
        operations.add(Documents.put(path, getDocument(documents, path).version(), shard)));
    return operations;
  }

  private static RetiredLoads decodeShard(RoleStore.Document document) {
    return document.version() == 0
        ? RetiredLoads.EMPTY
        : Json.decode(document.data(), RetiredLoads.class);
  }

  private static RoleStore.Document getDocument(
      Map<String, RoleStore.@Nullable Document> documents, String path) {
    return Objects.requireNonNull(documents.get(path));
  }
}
