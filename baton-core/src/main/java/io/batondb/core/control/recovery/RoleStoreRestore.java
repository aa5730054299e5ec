package io.batondb.core.control.recovery;

import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.RetiredLoads;
import io.batondb.core.control.metadata.RetiredLoadsCopy;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DiskObservation;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes a {@link RoleStoreCopy} to a role store that has lost its data. Each document gets its old
 * version, which servers and clients compare theirs with. The role record comes last, so no lease
 * and no start of a server rests on an incomplete store.
 */
public final class RoleStoreRestore {
  private static final int MAX_PUTS_PER_TRANSACTION = 2000;
  private static final int MAX_CONCURRENT_DOCUMENTS = 128;
  private static final byte[] NO_DATA = {};

  private final RoleStore store;
  private final Deque<RoleStore.Document> remaining;
  private final Consumer<Boolean> onFinished;
  private int pendingCount;
  private boolean failed;

  private RoleStoreRestore(
      RoleStore store, List<RoleStore.Document> documents, Consumer<Boolean> onFinished) {
    this.store = store;
    this.onFinished = onFinished;
    remaining = new ArrayDeque<>(documents);
  }

  /**
   * Passes false to {@code onFinished} if the store did not answer. A repetition then continues.
   */
  public static void run(RoleStore store, RoleStoreCopy copy, Consumer<Boolean> onFinished) {
    Topology topology = copy.decodeDocument(Documents.TOPOLOGY, Topology.class);
    var documents = new ArrayList<>(copy.documents());
    // The copies on the servers' disks no longer count as evidence against the store.
    documents.replaceAll(document ->
        document.path().equals(Documents.FORMAT)
            ? new RoleStore.Document(document.path(), document.version() + 1, document.data())
            : document);
    // A server without a record would take an empty disk for its first, and vote with it.
    topology.servers().forEach(server -> replaceRecord(documents, server, topology));
    Transition transition = copy.decodeRoles().transition();
    if (transition != null) {
      documents.add(
          new CachedDocument(Documents.getHistoryPath(transition.id()), 1, transition).encode());
    }
    documents.replaceAll(RoleStoreRestore::decompressRetiredLoads);
    // A load can open as soon as the store has the catalog.
    documents.sort(Comparator.comparing(document -> !RetiredLoads.isShardPath(document.path())));
    documents.sort(Comparator.comparing(document -> document.path().equals(Documents.ROLES)));
    new RoleStoreRestore(store, documents, onFinished).startBatch();
  }

  private static RoleStore.Document decompressRetiredLoads(RoleStore.Document document) {
    if (!RetiredLoads.isShardPath(document.path())) {
      return document;
    }
    RetiredLoads shard = Json.decode(document.data(), RetiredLoadsCopy.class).decompressShard();
    return new CachedDocument(document.path(), document.version(), shard).encode();
  }

  /**
   * A record from a server's own file may be that of an old copy, which must not confirm itself.
   */
  private static void replaceRecord(
      List<RoleStore.Document> documents, ServerInfo server, Topology topology) {
    String path = Documents.getServerPath(server.id());
    List<DiskObservation> observations =
        documents.stream()
            .filter(document -> document.path().equals(path))
            .map(document -> Json.decode(document.data(), ServerRecord.class))
            .flatMap(record -> record.listObservations().stream())
            .toList();
    var record =
        ServerRecord.createRestored(topology.getGeneration(server.cluster()), observations);
    documents.removeIf(document -> document.path().equals(path));
    documents.add(new CachedDocument(path, 1, record).encode());
  }

  /**
   * Returns false if {@code storedRoles} is missing, or if an interrupted restore has left it below
   * its version.
   */
  public static boolean isComplete(RoleStore.Document storedRoles) {
    return storedRoles.version() > 0
        && storedRoles.version() >= Json.decode(storedRoles.data(), RoleRecord.class).version();
  }

  private void startBatch() {
    if (failed || remaining.isEmpty()) {
      onFinished.accept(!failed);
      return;
    }
    pendingCount = Math.clamp(remaining.size() - 1L, 1, MAX_CONCURRENT_DOCUMENTS);
    Stream.generate(remaining::removeFirst).limit(pendingCount).forEach(this::restoreDocument);
  }

  private void restoreDocument(RoleStore.Document document) {
    store.read(
        document.path(),
        stored -> {
          if (stored == null || stored.version() >= document.version()) {
            finishDocument(stored != null);
          } else {
            store.commit(
                createPuts(document, stored.version()),
                outcome -> {
                  if (outcome == RoleStore.Outcome.UNKNOWN) {
                    finishDocument(false);
                  } else {
                    restoreDocument(document);
                  }
                });
          }
        });
  }

  /** A put raises a version by one. Only the last put of a transaction is ever visible. */
  private static List<RoleStore.Operation> createPuts(
      RoleStore.Document document, long storedVersion) {
    long endVersion = Math.min(document.version(), storedVersion + MAX_PUTS_PER_TRANSACTION);
    return LongStream.range(storedVersion, endVersion)
        .<RoleStore.Operation>mapToObj(version ->
            new RoleStore.Put(
                document.path(), version, version + 1 == endVersion ? document.data() : NO_DATA))
        .toList();
  }

  private void finishDocument(boolean restored) {
    failed |= !restored;
    if (--pendingCount == 0) {
      startBatch();
    }
  }
}
