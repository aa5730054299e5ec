package io.batondb.core.control.recovery;

import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.schema.Catalog;
import java.util.List;

/** The latest documents of the role store that the servers with {@code serverNames} have seen. */
public record RoleStoreCopy(List<String> serverNames, List<RoleStore.Document> documents) {
  /** More tables than can be created between a change and its copy on disk. */
  private static final int SKIPPED_TABLE_ID_COUNT = 1000;

  /** A running client ignores a catalog whose version is not above that of a lost one. */
  private static final int SKIPPED_VERSION_COUNT = 1000;

  public static RoleStoreCopy create(String serverName, List<CachedDocument> documents) {
    return new RoleStoreCopy(
        List.of(serverName), documents.stream().map(CachedDocument::encode).toList());
  }

  /**
   * Returns the latest version of each document in {@code copies}, which were stored on disks. A
   * table that all of them lack may have rows, so its id is not used again.
   *
   * @throws BatonException if they belong to different pairs
   */
  public static RoleStoreCopy mergeCopies(List<RoleStoreCopy> copies) {
    List<String> pairIds =
        copies.stream().map(copy -> copy.decodeRoles().pairId()).distinct().toList();
    if (pairIds.size() != 1) {
      throw BatonException.invalid(
          "the copies have pairIds=%s; expected those of one pair", pairIds);
    }
    var merged = new MergedDocuments();
    copies.forEach(copy -> merged.addDocuments(copy.documents()));
    return new RoleStoreCopy(
        copies.stream().flatMap(copy -> copy.serverNames().stream()).toList(),
        merged.listDocuments().stream()
            .map(document ->
                document.path().equals(Documents.CATALOG) ? skipTableIds(document) : document)
            .toList());
  }

  private static RoleStore.Document skipTableIds(RoleStore.Document document) {
    Catalog catalog = Json.decode(document.data(), Catalog.class);
    var next =
        new Catalog(
            catalog.pairId(),
            catalog.version() + SKIPPED_VERSION_COUNT,
            catalog.nextTableId() + SKIPPED_TABLE_ID_COUNT,
            catalog.tables(),
            catalog.featureLevel(),
            catalog.droppedTables(),
            catalog.backup(),
            catalog.lastBackupLocation(),
            catalog.keyspaces());
    return new CachedDocument(document.path(), next.version(), next).encode();
  }

  public RoleRecord decodeRoles() {
    return decodeDocument(Documents.ROLES, RoleRecord.class);
  }

  /** Returns the servers of the topology that may have seen later documents. */
  public List<String> listMissingServers() {
    return decodeDocument(Documents.TOPOLOGY, Topology.class).servers().stream()
        .map(ServerInfo::name)
        .filter(name -> !serverNames.contains(name))
        .toList();
  }

  <T> T decodeDocument(String path, Class<T> type) {
    return Json.decode(
        documents.stream()
            .filter(document -> document.path().equals(path))
            .findAny()
            .orElseThrow()
            .data(),
        type);
  }
}
