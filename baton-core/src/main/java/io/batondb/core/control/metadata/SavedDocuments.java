package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.List;

/**
 * The copies that a server held before its restart. With them it judges the role store as if it had
 * only been paused.
 */
public record SavedDocuments(List<RoleStore.Document> documents) {
  public static final SavedDocuments NONE = new SavedDocuments(List.of());

  /**
   * Offers the copies to {@code metadata}, unless the operator has restored the store since, and
   * then runs {@code onFinished}. It must follow a transaction.
   */
  public void offerTo(MetadataCache metadata, RoleStore store, Runnable onFinished) {
    if (documents.stream()
        .noneMatch(document ->
            document.path().equals(Documents.ROLES)
                && Json.decode(document.data(), RoleRecord.class)
                    .pairId()
                    .equals(metadata.getRoles().pairId()))) {
      onFinished.run();
      return;
    }
    store.read(
        Documents.FORMAT,
        format -> {
          if (format == null) {
            offerTo(metadata, store, onFinished);
            return;
          }
          if (documents.stream()
              .anyMatch(document ->
                  document.path().equals(Documents.FORMAT)
                      && document.version() >= format.version())) {
            documents.forEach(metadata::offerDocument);
          }
          onFinished.run();
        });
  }
}
