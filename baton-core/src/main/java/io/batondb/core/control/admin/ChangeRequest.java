package io.batondb.core.control.admin;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.recovery.RecoveryService;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.core.control.topology.ServerChanges;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Applies one attempt of an {@link AdminRequest.Change}. */
final class ChangeRequest {
  /** A leader may let rows expire under the previous time to live until its lease has ended. */
  private static final long TTL_OVERLAP_MICROS = 3 * LeaseGrant.DURATION_MILLIS * 1000;

  private final ControlContext context;
  private final StatusCollector statusCollector;
  private final ChangeBarrier barrier;
  private final RecoveryService recovery;
  private final AdminRequest.GuardedChange request;
  private final ChangeGuard guard;

  ChangeRequest(
      ControlContext context,
      StatusCollector statusCollector,
      ChangeBarrier barrier,
      RecoveryService recovery,
      ChangeQueue queue,
      AdminRequest.GuardedChange request,
      @Nullable String certificate) {
    this.context = context;
    this.statusCollector = statusCollector;
    this.barrier = barrier;
    this.recovery = recovery;
    this.request = request;
    guard = new ChangeGuard(context, queue, request, certificate);
  }

  void applyChange(Responder responder) {
    switch (request.change()) {
      case AdminRequest.CreateTable create ->
          changeCatalog(
              responder,
              (editor, update) ->
                  editor.createTable(
                      create.name(),
                      create.schema(),
                      update.get(Documents.ROLES, RoleRecord.class).epoch(),
                      TableLimit.getMaxTableCount(context)));
      case AdminRequest.CreateKeyspace create ->
          changeCatalog(responder, (editor, _) -> editor.createKeyspace(create.name()));
      case AdminRequest.DropKeyspace drop ->
          changeCatalog(responder, (editor, _) -> editor.dropKeyspace(drop.name()));
      case AdminRequest.AddColumn add ->
          changeCatalog(responder, (editor, _) -> editor.addColumn(add.tableId(), add.column()));
      case AdminRequest.DropTable drop ->
          changeCatalog(responder, (editor, _) -> dropTable(editor, drop));
      case AdminRequest.PurgeTable purge ->
          changeCatalog(responder, (editor, _) -> editor.purgeDroppedTable(purge.tableId()));
      case AdminRequest.SetTtl set ->
          changeCatalog(
              responder,
              (editor, _) ->
                  editor.setTtl(
                      set.tableId(),
                      set.ttlMicros(),
                      set.column(),
                      context.clock().requireTimeMicros() + TTL_OVERLAP_MICROS));
      case AdminRequest.SetChangeRetention set ->
          changeCatalog(
              responder,
              (editor, _) ->
                  editor.setChangeRetention(
                      set.tableId(),
                      set.retentionMillis(),
                      context.clock().requireTimeMicros() / 1000));
      case AdminRequest.UndropTable undrop ->
          changeCatalog(
              responder, (editor, _) -> editor.undropTable(undrop.tableId(), undrop.name()));
      case AdminRequest.SetBackup set ->
          changeCatalog(
              responder,
              (editor, _) ->
                  editor.setBackup(set.settings(), context.clock().requireTimeMicros() / 1000));
      case AdminRequest.FinishRestore finish when finish.reverted() ->
          changeCatalog(responder, (editor, _) -> editor.purgeTable(finish.tableId()));
      case AdminRequest.FinishRestore finish ->
          changeCatalog(
              responder, (editor, _) -> editor.renameTable(finish.tableId(), finish.name()));
      case AdminRequest.SetFailoverPolicy set -> setFailoverPolicy(set.policy(), responder);
      case AdminRequest.AddServer add ->
          changeTopology(
              responder, (topology, _) -> ServerChanges.addServer(topology, add.server()));
      case AdminRequest.SetServerAddress set ->
          changeTopology(responder, (topology, _) -> ServerChanges.setAddress(topology, set));
      case AdminRequest.DrainServer drain ->
          changeTopology(
              responder, (topology, _) -> ServerChanges.drainServer(topology, drain.name()));
      case AdminRequest.RemoveServer remove ->
          statusCollector.collectStatus(status ->
              changeTopology(
                  responder,
                  (topology, roles) ->
                      ServerChanges.removeServer(topology, roles, status, remove)));
      case AdminRequest.CreateLink create ->
          changeLinks(
              responder,
              (links, catalog) ->
                  LinkChanges.createLink(
                      links,
                      catalog,
                      context.metadata().getRoles(),
                      create,
                      context.clock()::requireTimeMicros));
      case AdminRequest.UpdateLink update ->
          changeLinks(
              responder,
              (links, catalog) ->
                  LinkChanges.updateLink(
                      links, catalog, update, context.clock()::requireTimeMicros));
      case AdminRequest.DropLink drop ->
          changeLinks(
              responder,
              (links, catalog) ->
                  LinkChanges.dropLink(
                      links, catalog, drop.name(), context.clock().requireTimeMicros()));
      case AdminRequest.RecoverPartitions recover ->
          guard.runIfCurrent(responder, () -> recovery.recoverPartitions(recover, responder));
      case AdminRequest.AcceptTime accept -> acceptTime(accept.cluster(), responder);
    }
  }

  private void dropTable(CatalogEditor editor, AdminRequest.DropTable drop) {
    if (drop.keepMillis() < 0 || drop.keepMillis() > Limits.MAX_DROPPED_TABLE_KEEP.toMillis()) {
      throw BatonException.invalid(
          "keepMillis=%d must be from 0 to %d",
          drop.keepMillis(), Limits.MAX_DROPPED_TABLE_KEEP.toMillis());
    }
    if (drop.keepMillis() == 0) {
      editor.purgeTable(drop.tableId());
    } else {
      long nowMillis = context.getTimeMillis();
      editor.dropTable(drop.tableId(), new Table.Drop(nowMillis, nowMillis + drop.keepMillis()));
    }
  }

  private void acceptTime(String cluster, Responder responder) {
    int acceptanceCount = context.clock().createStamp().acceptanceCount();
    responder.respond(
        acceptanceCount == request.baseVersion()
            ? context.clock().acceptClusterTime(cluster, true)
            : new AdminRequest.ChangeVersion(acceptanceCount, false));
  }

  private void changeTopology(
      Responder responder, BiFunction<Topology, RoleRecord, Topology> change) {
    changeDocument(
        responder,
        List.of(Documents.TOPOLOGY, Documents.ROLES),
        Topology.class,
        (topology, update) ->
            change.apply(topology, update.get(Documents.ROLES, RoleRecord.class)));
  }

  private void changeCatalog(
      Responder responder, BiConsumer<CatalogEditor, DocumentUpdate> change) {
    guard.updateDocuments(
        barrier.delayResponse(responder),
        List.of(Documents.CATALOG),
        batch -> {
          CatalogEditor editor = batch.getCatalogEditor();
          int editCount = editor.getEditCount();
          change.accept(editor, batch.getUpdate());
          return editor.getEditCount() > editCount;
        },
        ChangeBatch::getNextCatalog);
  }

  private void changeLinks(
      Responder responder, BiFunction<InboundLinks, Catalog, InboundLinks> change) {
    changeDocument(
        barrier.delayResponse(responder),
        List.of(Documents.LINKS, Documents.CATALOG),
        InboundLinks.class,
        (links, update) -> change.apply(links, update.get(Documents.CATALOG, Catalog.class)));
  }

  /** Changes the first of {@code paths}. {@code change} may read the others. */
  private <T extends Message> void changeDocument(
      Responder responder,
      List<String> paths,
      Class<T> type,
      BiFunction<T, DocumentUpdate, T> change) {
    String path = paths.getFirst();
    guard.updateDocuments(
        responder,
        paths,
        batch -> {
          T stored = batch.getUpdate().get(path, type);
          T next = change.apply(stored, batch.getUpdate());
          if (!next.equals(stored)) {
            batch.getUpdate().put(path, next);
          }
          return !next.equals(stored);
        },
        batch -> batch.getUpdate().getLatest(path, type));
  }

  private void setFailoverPolicy(FailoverPolicy policy, Responder responder) {
    if (policy.automatic()
        && (policy.silenceMillis() < LeaseGrant.DURATION_MILLIS
            || policy.maxLossMillis() < 2 * LeaseGrant.DURATION_MILLIS)) {
      throw BatonException.invalid(
          "silenceMillis=%d must be at least %d, and maxLossMillis=%d at least twice that, since a cut-off Active accepts writes for one lease",
          policy.silenceMillis(), LeaseGrant.DURATION_MILLIS, policy.maxLossMillis());
    }
    guard.updateDocuments(
        responder,
        List.of(Documents.FAILOVER_POLICY),
        batch -> {
          batch.getUpdate().put(Documents.FAILOVER_POLICY, policy);
          return true;
        },
        _ -> policy);
  }
}
