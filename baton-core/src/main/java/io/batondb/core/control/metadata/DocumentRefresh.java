package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DefinitionVersions;
import io.batondb.core.message.LoadChangeLog;
import io.batondb.protocol.Json;
import io.batondb.protocol.PairDocument;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes a server's role record, topology and definitions at least as new as the role store's were
 * at the start. It takes one transaction if they are, and one round of reads more if not, however
 * often they change meanwhile.
 */
public final class DocumentRefresh {
  private record Copy(String path, Class<? extends PairDocument> type, long version) {}

  private final RoleStore store;
  private final MetadataCache metadata;
  private final Consumer<Boolean> onResult;
  private int pendingReadCount;
  private boolean failed;

  private DocumentRefresh(RoleStore store, MetadataCache metadata, Consumer<Boolean> onResult) {
    this.store = store;
    this.metadata = metadata;
    this.onResult = onResult;
  }

  /** Passes false to {@code onResult} if the role store did not answer. */
  public static void run(RoleStore store, MetadataCache metadata, Consumer<Boolean> onResult) {
    new DocumentRefresh(store, metadata, onResult).checkCopies();
  }

  /** The store cannot check that a document is absent, but a read after a transaction shows it. */
  private void checkCopies() {
    DefinitionVersions versions = metadata.getDefinitionVersions();
    List<Copy> copies =
        List.of(
            new Copy(Documents.CATALOG, Catalog.class, versions.catalog()),
            new Copy(Documents.LINKS, InboundLinks.class, versions.links()),
            new Copy(Documents.LOAD_CHANGES, LoadChangeLog.class, versions.loads()),
            new Copy(Documents.TOPOLOGY, Topology.class, metadata.getTopology().version()),
            new Copy(Documents.ROLES, RoleRecord.class, metadata.getRoles().version()));
    store.commit(
        copies.stream()
            .filter(copy -> copy.version() > 0)
            .<RoleStore.Operation>map(copy -> new RoleStore.Check(copy.path(), copy.version()))
            .toList(),
        outcome -> {
          switch (outcome) {
            case COMMITTED ->
                readDocuments(copies.stream().filter(copy -> copy.version() == 0).toList());
            case CONFLICT -> readDocuments(copies);
            case UNKNOWN -> onResult.accept(false);
          }
        });
  }

  private void readDocuments(List<Copy> copies) {
    pendingReadCount = copies.size();
    if (copies.isEmpty()) {
      onResult.accept(true);
    }
    for (Copy copy : copies) {
      store.read(
          copy.path(),
          document -> {
            failed |= document == null;
            if (document != null && document.version() > copy.version()) {
              metadata.offer(Json.decode(document.data(), copy.type()));
            }
            if (--pendingReadCount == 0) {
              onResult.accept(!failed);
            }
          });
    }
  }
}
