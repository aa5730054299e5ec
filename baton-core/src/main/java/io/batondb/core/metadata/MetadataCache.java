package io.batondb.core.metadata;

import io.batondb.core.metrics.ResourceUsage;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairDocument;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.routing.ViewTracker;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's copy of the role store's documents. They come from the store or from other servers,
 * whichever is first. A document of another pair, or an older one, is ignored.
 */
public final class MetadataCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataCache.class);

  private final List<Consumer<PairView>> listeners = new ArrayList<>();
  private final Map<Integer, RowCodec> codecsByTable = new HashMap<>();
  private final Map<String, Long> versionsByPath = new HashMap<>();
  private final LoadStates loads = new LoadStates();
  private @Nullable InboundLinks links;
  private final ViewTracker viewTracker = new ViewTracker();
  private final Map<Long, LossReport> lossReportsByEpoch = new HashMap<>();
  private FailoverPolicy failoverPolicy = FailoverPolicy.MANUAL;
  private int catalogBytes;
  private Recoveries recoveries = Recoveries.NONE;

  /** The latest role record that has arrived before its {@link Recoveries}. */
  private @Nullable RoleRecord deferredRoles;

  public void watch(RoleStore store) {
    watchDocuments(
        store, Documents.FORMAT, DocumentFormat.class, (path, format) -> format.requireSupported());
    watchDocuments(store, Documents.LINKS, InboundLinks.class, (path, document) -> offer(document));
    watchDocuments(
        store,
        Documents.LOSSES,
        LossReport.class,
        (path, report) -> lossReportsByEpoch.put(report.epoch(), report));
    watchDocuments(
        store,
        Documents.FAILOVER_POLICY,
        FailoverPolicy.class,
        (path, policy) -> failoverPolicy = policy);
    watchDocuments(
        store, Documents.RECOVERIES, Recoveries.class, (path, document) -> offer(document));
    watchDocuments(store, Documents.ROLES, RoleRecord.class, (path, document) -> offer(document));
    watchDocuments(store, Documents.TOPOLOGY, Topology.class, (path, document) -> offer(document));
    store.watch(Documents.CATALOG, this::updateCatalog);
    watchDocuments(store, Documents.LOAD_CHANGES, LoadChangeLog.class, (path, log) -> offer(log));
    store.watch(Documents.LOADS, document -> updateLoad(store, document));
  }

  /** Usually another server has sent this version already, so it need not be decoded again. */
  private void updateCatalog(RoleStore.Document document) {
    catalogBytes = document.data().length;
    PairView view = findView();
    if (document.version() > (view == null ? 0 : view.catalog().version())) {
      offer(Json.decode(document.data(), Catalog.class));
    }
  }

  public List<ResourceUsage> listResourceUsage() {
    return List.of(
        new ResourceUsage("catalog_bytes", catalogBytes, Limits.MAX_CATALOG_BYTES),
        new ResourceUsage("open_loads", loads.countOpenLoads(), Limits.MAX_OPEN_LOAD_COUNT),
        new ResourceUsage(
            "ended_loads", loads.countEndedLoads(), Limits.RETAINED_ENDED_LOAD_COUNT));
  }

  private void updateLoad(RoleStore store, RoleStore.Document document) {
    if (document.version() == 0) {
      return;
    }
    LoadRecord load = Json.decode(document.data(), LoadRecord.class);
    loads.offerRecord(load);
    if (load.hasEnded()) {
      store.markFinal(document.path());
    }
  }

  private <T> void watchDocuments(
      RoleStore store, String path, Class<T> type, BiConsumer<String, T> listener) {
    store.watch(
        path,
        document -> {
          if (document.data().length > 0
              && document.version() > versionsByPath.getOrDefault(document.path(), 0L)) {
            versionsByPath.put(document.path(), document.version());
            listener.accept(document.path(), Json.decode(document.data(), type));
          }
        });
  }

  /**
   * Calls {@code listener} after each change, starting once the role record, topology and catalog
   * are all known.
   */
  public void addListener(Consumer<PairView> listener) {
    listeners.add(listener);
  }

  /** Takes {@code document} if it is a newer role record, topology or definition of this pair. */
  public void offer(Message document) {
    PairView previous = findView();
    if (document instanceof InboundLinks next) {
      if (viewTracker.findMismatch(next) == null
          && (links == null || next.version() > links.version())) {
        links = next;
        if (previous != null) {
          listeners.forEach(listener -> listener.accept(previous));
        }
      }
    } else if (document instanceof LoadChangeLog next) {
      if (viewTracker.findMismatch(next) == null) {
        loads.offerChangeLog(next);
      }
    } else if (document instanceof Recoveries next) {
      offerRecoveries(next);
    } else if (document instanceof RoleRecord next
        && next.recoveryVersion() > recoveries.version()) {
      if (deferredRoles == null || next.version() > deferredRoles.version()) {
        deferredRoles = next;
      }
    } else if (viewTracker.mergeDocument(document)) {
      PairView view = getView();
      if (previous == null || document instanceof RoleRecord) {
        logRoles(view.roles());
      }
      if (previous == null || document instanceof Catalog) {
        updateCodecs(view.catalog());
      }
      listeners.forEach(listener -> listener.accept(view));
    }
  }

  private void offerRecoveries(Recoveries next) {
    if (viewTracker.findMismatch(next) == null && next.version() > recoveries.version()) {
      recoveries = next;
      if (deferredRoles != null) {
        offer(deferredRoles);
      }
    }
  }

  /** Returns the recoveries that the role record requires, or later ones. */
  public Recoveries getRecoveries() {
    return recoveries;
  }

  /** Returns the latest recovery of {@code partition} in the current data of {@code cluster}. */
  public @Nullable PartitionRecovery findRecovery(String cluster, int partition) {
    return recoveries.findRecovery(cluster, partition, getTopology().getGeneration(cluster));
  }

  /** Runs on the owner thread while writes wait, so it keeps the codecs of unchanged tables. */
  private void updateCodecs(Catalog catalog) {
    Map<Integer, RowCodec> previousCodecs = Map.copyOf(codecsByTable);
    codecsByTable.clear();
    for (Table table : catalog.tables()) {
      RowCodec codec = previousCodecs.get(table.id());
      codecsByTable.put(
          table.id(),
          codec != null && codec.getSchema().equals(table.schema())
              ? codec
              : new RowCodec(table.schema()));
    }
  }

  private static void logRoles(RoleRecord roles) {
    LOGGER.info(
        "pair={} has role record version={}: epoch={}, roles={}{}",
        roles.pairName(),
        roles.version(),
        roles.epoch(),
        roles.roles(),
        roles.transition() == null ? "" : ", in progress: " + roles.transition().describe());
  }

  public @Nullable PairView findView() {
    return viewTracker.getView();
  }

  public PairView getView() {
    return Objects.requireNonNull(findView(), "the role store has not been read yet");
  }

  public RoleRecord getRoles() {
    return getView().roles();
  }

  public Topology getTopology() {
    return getView().topology();
  }

  public Catalog getCatalog() {
    return getView().catalog();
  }

  /**
   * Returns the codec of a table.
   *
   * @throws BatonException NOT_FOUND if the catalog has no such table
   */
  public RowCodec getCodec(int tableId) {
    RowCodec codec = codecsByTable.get(tableId);
    if (codec == null) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "tableId=%d does not exist in catalog version=%d"
              .formatted(tableId, getCatalog().version()));
    }
    return codec;
  }

  /** Returns null if the catalog has no such table, or the table has no time to live. */
  public @Nullable ExpiryRule findExpiryRule(int tableId) {
    RowCodec codec = codecsByTable.get(tableId);
    return codec == null ? null : codec.findExpiryRule();
  }

  /** Returns this server's copies with the versions that they had in the role store. */
  public List<RoleStore.Document> listDocumentsExceptRoles() {
    var documents = new ArrayList<>(loads.listDocuments());
    documents.add(Documents.createDocument(Documents.FORMAT, 1, DocumentFormat.CURRENT));
    documents.add(
        Documents.createDocument(
            Documents.FAILOVER_POLICY,
            versionsByPath.getOrDefault(Documents.FAILOVER_POLICY, 0L),
            failoverPolicy));
    lossReportsByEpoch.forEach((epoch, report) ->
        documents.add(
            Documents.createDocument(
                Documents.getLossPath(epoch), report.isFinal() ? 2 : 1, report)));
    BiConsumer<String, PairDocument> addDocument =
        (path, document) ->
            documents.add(Documents.createDocument(path, document.version(), document));
    if (links != null) {
      addDocument.accept(Documents.LINKS, links);
    }
    addDocument.accept(Documents.RECOVERIES, recoveries);
    addDocument.accept(Documents.LOAD_CHANGES, loads.getChangeLog());
    addDocument.accept(Documents.TOPOLOGY, getTopology());
    addDocument.accept(Documents.CATALOG, getCatalog());
    return documents;
  }

  public LoadStates getLoadStates() {
    return loads;
  }

  public DefinitionVersions getDefinitionVersions() {
    return new DefinitionVersions(
        getCatalog().version(),
        links == null ? 0 : links.version(),
        loads.getChangeLog().version());
  }

  /** Passes each document that a server with the given versions lacks to {@code receiver}. */
  public void forEachNewerDocument(
      long roleVersion,
      long topologyVersion,
      DefinitionVersions definitions,
      Consumer<Message> receiver) {
    if (recoveries.roleVersion() > Math.max(0, roleVersion)) {
      receiver.accept(recoveries);
    }
    if (links != null && links.version() > definitions.links()) {
      receiver.accept(links);
    }
    if (loads.getChangeLog().version() > definitions.loads()) {
      receiver.accept(loads.getChangeLog());
    }
    getView().forEachNewerDocument(roleVersion, topologyVersion, definitions.catalog(), receiver);
  }

  /** Returns the loads that are not complete, except those of dropped tables. */
  public List<LoadRecord> getOpenLoads() {
    return loads.getOpenLoads().stream()
        .filter(load -> codecsByTable.containsKey(load.tableId()))
        .toList();
  }

  /** Returns the links that start at this cluster, or none while {@link #isAwaitingLinks}. */
  public List<InboundLink> getLinks() {
    return links == null ? List.of() : links.links();
  }

  /**
   * Returns whether there may be links that this server has not read yet. A pair of two clusters
   * has none.
   */
  public boolean isAwaitingLinks() {
    return links == null && getRoles().roles().size() == 1;
  }

  /**
   * Returns the document with the links.
   *
   * @throws BatonException UNAVAILABLE if it has not arrived
   */
  public InboundLinks getLinksDocument() {
    if (links == null) {
      throw new BatonException(ErrorCode.UNAVAILABLE, "this server has not read the links yet");
    }
    return links;
  }

  /** Throws NOT_FOUND if {@link #isDropped}. */
  public void requireNotDropped(int tableId) {
    if (isDropped(tableId)) {
      throw createDroppedError(tableId);
    }
  }

  public static BatonException createDroppedError(int tableId) {
    return new BatonException(
        ErrorCode.NOT_FOUND, "tableId=%d has been dropped".formatted(tableId));
  }

  /** Returns whether {@code tableId} has existed, and has been dropped. */
  public boolean isDropped(int tableId) {
    return tableId < getCatalog().nextTableId() && !codecsByTable.containsKey(tableId);
  }

  /**
   * Returns the latest loss report that the role record lists, or null if there is none or it has
   * not arrived.
   */
  public @Nullable LossReport findLossReport() {
    List<Long> epochs = getRoles().lossEpochs();
    return epochs.isEmpty() ? null : findLossReport(epochs.getLast());
  }

  /**
   * Returns the report of the role record's abandonment, or null if there is none or it has not
   * arrived. Later reports have no export.
   */
  public @Nullable LossReport findAbandonmentReport() {
    Long epoch = getRoles().findAbandonmentReportEpoch();
    return epoch == null ? null : findLossReport(epoch);
  }

  public @Nullable LossReport findLossReport(long epoch) {
    return lossReportsByEpoch.get(epoch);
  }

  /**
   * Returns whether {@code cluster} has taken over without {@code position} of {@code epoch}, and
   * has reported it as lost.
   */
  public boolean hasGivenUp(String cluster, int partition, long epoch, long position) {
    LossReport report = findAbandonmentReport();
    return report != null
        && !report.cluster().equals(cluster)
        && getRoles().getRole(report.cluster()) == Role.OFFLINE
        && epoch < report.epoch()
        && position > report.partitions().get(partition).cutPosition();
  }

  public FailoverPolicy getFailoverPolicy() {
    return failoverPolicy;
  }
}
