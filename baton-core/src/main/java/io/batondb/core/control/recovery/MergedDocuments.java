package io.batondb.core.control.recovery;

import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.RetiredLoads;
import io.batondb.core.control.metadata.RetiredLoadsCache;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ProducerId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The latest version of each document in several servers' copies, and all their retired loads. */
final class MergedDocuments {
  private final Map<String, RoleStore.Document> latestByPath = new TreeMap<>();
  private final RetiredLoadsCache retiredLoads = new RetiredLoadsCache();

  void addDocuments(List<RoleStore.Document> documents) {
    for (RoleStore.Document document : documents) {
      if (RetiredLoads.isShardPath(document.path())) {
        retiredLoads.offerCopy(document);
      } else {
        latestByPath.merge(
            document.path(),
            document,
            BinaryOperator.maxBy(Comparator.comparingLong(RoleStore.Document::version)));
      }
    }
  }

  /** Returns the documents in the order of their paths. */
  List<RoleStore.Document> listDocuments() {
    return Stream.concat(
            latestByPath.values().stream().filter(document -> !isStaleOpenLoad(document)),
            retiredLoads.listDocuments().stream().map(CachedDocument::encode))
        .sorted(Comparator.comparing(RoleStore.Document::path))
        .toList();
  }

  /** A server that was cut off may have the open record of a load that has been retired since. */
  private boolean isStaleOpenLoad(RoleStore.Document document) {
    if (!document.path().startsWith(Documents.LOADS + "/")) {
      return false;
    }
    LoadRecord load = Json.decode(document.data(), LoadRecord.class);
    return !load.hasEnded()
        && retiredLoads.mayContain(ProducerId.forLoad(load.tableId(), load.loadId()));
  }
}
