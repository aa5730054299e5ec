package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.metadata.AdminChangeLog;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Table;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one {@link AdminRequest.GuardedChange} take effect once, and never after a later change of
 * its subject.
 */
final class ChangeGuard {
  private final ControlContext context;
  private final ChangeQueue queue;
  private final AdminRequest.GuardedChange request;
  private final @Nullable String certificate;

  ChangeGuard(
      ControlContext context,
      ChangeQueue queue,
      AdminRequest.GuardedChange request,
      @Nullable String certificate) {
    this.context = context;
    this.queue = queue;
    this.request = request;
    this.certificate = certificate;
  }

  /**
   * Commits the change, and then responds with the result of {@code getResponse}.
   *
   * @param apply returns whether it has changed anything. It is not called if an earlier attempt
   *     has been applied.
   */
  void updateDocuments(
      Responder responder,
      List<String> paths,
      Predicate<ChangeBatch> apply,
      Function<ChangeBatch, Message> getResponse) {
    queue.submitChange(
        paths,
        responder,
        batch -> {
          Runnable respond =
              () -> {
                Message response = getResponse.apply(batch);
                context.metadata().offer(response);
                responder.respond(response);
              };
          if (batch.getStoredLog().hasApplied(request.changeId())) {
            return respond;
          }
          return decideChange(
              batch,
              responder,
              () -> {
                // A purge removes the name that the description needs.
                String subject = getSubject(batch);
                if (apply.test(batch)) {
                  // Only a change that was valid can be described.
                  batch.addAction(describeChange(subject));
                }
                return respond;
              },
              true);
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
    queue.submitChange(
        List.of(), responder, batch -> decideChange(batch, responder, () -> checkedAction, false));
  }

  private @Nullable Runnable decideChange(
      ChangeBatch batch, Responder responder, Supplier<Runnable> decide, boolean applies) {
    AdminChangeLog log = batch.getStoredLog();
    AdminRequest.Change change = request.change();
    int subjectHash = getSubject(batch).hashCode();
    boolean commutes = change instanceof AdminRequest.AddColumn;
    if (batch.hasEntry(request.changeId())
        || !batch.acceptsSubject(subjectHash, commutes)
        || batch.hasPutDocument()) {
      return null;
    }
    // A late attempt to add a column undoes nothing, and its repetition changes nothing.
    if (!commutes && !log.isUnchangedSince(request.baseVersion(), subjectHash)) {
      return () ->
          responder.respond(
              new AdminRequest.ChangeVersion(
                  log.version(), log.coversVersion(request.baseVersion())));
    }
    if (!log.endsUnapplied(subjectHash)) {
      // Many applications may create one table at once, so they write no entry unless they must
      // invalidate a drop. For that, a drop takes effect only after an entry that is not applied.
      if (change instanceof AdminRequest.CreateTable create
          && batch.getCatalogEditor().hasLiveTable(create.name())) {
        return decide.get();
      }
      if (change instanceof AdminRequest.DropTable drop
          && batch.getCatalogEditor().findTable(drop.tableId()) != null) {
        batch.addEntry(request.changeId(), subjectHash, false, false);
        return () -> responder.respond(new AdminRequest.ChangeVersion(log.version() + 1, true));
      }
    }
    try {
      Runnable onCommitted = decide.get();
      batch.addEntry(request.changeId(), subjectHash, applies, commutes);
      return onCommitted;
    } catch (BatonException exception) {
      if (exception.getCode().isRetryable()) {
        throw exception;
      }
      batch.addEntry(request.changeId(), subjectHash, false, commutes);
      return () -> responder.fail(exception);
    }
  }

  private AdminAction describeChange(String subject) {
    return new ActionFactory(context.getTimeMillis(), certificate)
        .describeChange(request.change(), subject.substring(subject.indexOf('/') + 1));
  }

  private String getSubject(ChangeBatch batch) {
    return switch (request.change()) {
      case AdminRequest.CreateTable create -> "table/" + create.name();
      case AdminRequest.AddColumn add -> "table/" + getTableName(batch, add.tableId());
      case AdminRequest.DropTable drop -> "table/" + getTableName(batch, drop.tableId());
      case AdminRequest.PurgeTable purge -> "table/" + getTableName(batch, purge.tableId());
      case AdminRequest.SetTtl set -> "table/" + getTableName(batch, set.tableId());
      case AdminRequest.SetChangeRetention set -> "table/" + getTableName(batch, set.tableId());
      case AdminRequest.UndropTable undrop -> "table/" + getTableName(batch, undrop.tableId());
      case AdminRequest.FinishRestore finish -> "table/" + finish.name();
      case AdminRequest.CreateKeyspace create -> "keyspace/" + create.name();
      case AdminRequest.DropKeyspace drop -> "keyspace/" + drop.name();
      case AdminRequest.SetBackup _ -> "backup";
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

  private static String getTableName(ChangeBatch batch, int tableId) {
    Table table = batch.getCatalogEditor().findTable(tableId);
    return table == null ? "" : table.name();
  }
}
