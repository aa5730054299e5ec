package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.AdminChangeLog;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes one {@link AdminRequest.GuardedChange} take effect once, and never after a later change of
 * its subject.
 */
final class ChangeGuard {
  private static final List<String> GUARD_PATHS = List.of(Documents.ADMIN_CHANGES, Documents.ROLES);

  private final ControlContext context;
  private final AdminRequest.GuardedChange request;

  ChangeGuard(ControlContext context, AdminRequest.GuardedChange request) {
    this.context = context;
    this.request = request;
  }

  /**
   * Like {@link DocumentUpdate#run}. If an earlier attempt has been applied, {@code decide} is not
   * called, and {@code getResponse} gives the response.
   */
  void updateDocuments(
      Responder responder,
      List<String> paths,
      Function<DocumentUpdate, Runnable> decide,
      Function<DocumentUpdate, Message> getResponse) {
    DocumentUpdate.run(
        context,
        responder,
        Stream.concat(paths.stream(), GUARD_PATHS.stream()).toList(),
        update -> {
          if (!getLog(update).hasApplied(request.changeId())) {
            return decideChange(update, responder, decide, true);
          }
          Message response = getResponse.apply(update);
          return () -> {
            context.metadata().offer(response);
            responder.respond(response);
          };
        });
  }

  /**
   * Runs {@code action}, which a waiting caller may repeat, once its earlier attempts have become
   * invalid.
   */
  void runIfCurrent(Responder responder, Runnable action) {
    Runnable checkedAction =
        () -> {
          try {
            action.run();
          } catch (BatonException exception) {
            responder.fail(exception);
          }
        };
    DocumentUpdate.run(
        context,
        responder,
        GUARD_PATHS,
        update -> decideChange(update, responder, _ -> checkedAction, false));
  }

  private Runnable decideChange(
      DocumentUpdate update,
      Responder responder,
      Function<DocumentUpdate, Runnable> decide,
      boolean applies) {
    AdminChangeLog log = getLog(update);
    int subjectHash = getSubject(update).hashCode();
    if (!log.isUnchangedSince(request.baseVersion(), subjectHash)) {
      return () ->
          responder.respond(
              new AdminRequest.ChangeVersion(
                  log.version(), log.coversVersion(request.baseVersion())));
    }
    if (!log.endsUnapplied(subjectHash)) {
      // Many applications may create one table at once, so they write no entry unless they must
      // invalidate a drop. For that, a drop takes effect only after an entry that is not applied.
      if (request.change() instanceof AdminRequest.CreateTable create
          && getCatalog(update).findTable(create.name()) != null) {
        return decide.apply(update);
      }
      if (request.change() instanceof AdminRequest.DropTable drop
          && getCatalog(update).findTable(drop.tableId()) != null) {
        AdminChangeLog next =
            log.appendEntry(new AdminChangeLog.Entry(request.changeId(), subjectHash, false));
        update.put(Documents.ADMIN_CHANGES, next);
        return () -> responder.respond(new AdminRequest.ChangeVersion(next.version(), true));
      }
    }
    Runnable onCommitted;
    boolean applied = applies;
    try {
      onCommitted = decide.apply(update);
    } catch (BatonException exception) {
      if (exception.getCode().isRetryable()) {
        throw exception;
      }
      applied = false;
      onCommitted = () -> responder.fail(exception);
    }
    update.put(
        Documents.ADMIN_CHANGES,
        log.appendEntry(new AdminChangeLog.Entry(request.changeId(), subjectHash, applied)));
    return onCommitted;
  }

  private String getSubject(DocumentUpdate update) {
    return switch (request.change()) {
      case AdminRequest.CreateTable create -> "table/" + create.name();
      case AdminRequest.AddColumn add -> getTableSubject(update, add.tableId());
      case AdminRequest.DropTable drop -> getTableSubject(update, drop.tableId());
      case AdminRequest.CreateLink create -> "link/" + create.link().name();
      case AdminRequest.UpdateLink change -> "link/" + change.name();
      case AdminRequest.DropLink drop -> "link/" + drop.name();
      case AdminRequest.AddServer add -> "server/" + add.server().name();
      case AdminRequest.DrainServer drain -> "server/" + drain.name();
      case AdminRequest.RemoveServer remove -> "server/" + remove.name();
      case AdminRequest.SetServerAddress set -> "server/" + set.name();
      case AdminRequest.RecoverPartitions recover -> "recovery/" + recover.cluster();
      case AdminRequest.SetFailoverPolicy _ -> Documents.FAILOVER_POLICY;
      case AdminRequest.AcceptTime _ ->
          throw new IllegalStateException("the agreed time is not in the role store");
    };
  }

  private static String getTableSubject(DocumentUpdate update, int tableId) {
    Table table = getCatalog(update).findTable(tableId);
    return "table/" + (table == null ? "" : table.name());
  }

  private static Catalog getCatalog(DocumentUpdate update) {
    return update.get(Documents.CATALOG, Catalog.class);
  }

  private static AdminChangeLog getLog(DocumentUpdate update) {
    // A restore writes the role record last, and would overwrite an earlier change.
    var _ = update.get(Documents.ROLES, RoleRecord.class);
    return update.getVersion(Documents.ADMIN_CHANGES) == 0
        ? AdminChangeLog.EMPTY
        : update.get(Documents.ADMIN_CHANGES, AdminChangeLog.class);
  }
}
