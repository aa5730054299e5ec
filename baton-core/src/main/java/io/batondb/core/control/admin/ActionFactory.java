package io.batondb.core.control.admin;

import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.DurationFormat;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the requests of one caller for the history, in the words of their commands. */
record ActionFactory(long timeMillis, @Nullable String certificate) {
  /** The commands that this class names. */
  static final List<String> KINDS =
      List.of(
          "abort",
          "accept-time",
          "backup start",
          "backup stop",
          "failover policy",
          "inbound create",
          "inbound drop",
          "inbound pause",
          "inbound resume",
          "keyspace create",
          "keyspace drop",
          "loads cancel",
          "loss-report --erase",
          "node add",
          "node drain",
          "node remove",
          "node set-address",
          "recover",
          "recover --promote",
          "recover fork",
          "recover role-store",
          "repair-time",
          "restore",
          "restore --revert-load",
          "table add-column",
          "table create",
          "table drop",
          "table purge",
          "table set-ttl",
          "table set-change-retention",
          "table undrop",
          "upgrade finalize");

  /** Requires a valid {@code change}. {@code tableName} is used if that has a table id. */
  AdminAction describeChange(AdminRequest.Change change, String tableName) {
    return switch (change) {
      case AdminRequest.CreateTable create ->
          createAction("table create", create.name(), create.schema().describe());
      case AdminRequest.CreateKeyspace create -> createAction("keyspace create", create.name(), "");
      case AdminRequest.DropKeyspace drop -> createAction("keyspace drop", drop.name(), "");
      case AdminRequest.AddColumn add ->
          createAction(
              "table add-column", tableName, add.column().name() + ":" + add.column().type());
      case AdminRequest.PurgeTable purge ->
          createAction("table purge", tableName, "tableId=" + purge.tableId());
      case AdminRequest.DropTable drop ->
          createAction(
              "table drop",
              tableName,
              "tableId=%d, keep=%s"
                  .formatted(
                      drop.tableId(), DurationFormat.format(Duration.ofMillis(drop.keepMillis()))));
      case AdminRequest.SetTtl set ->
          createAction(
              "table set-ttl",
              tableName,
              "ttl="
                  + (set.ttlMicros() == null
                      ? "none"
                      : DurationFormat.format(Duration.of(set.ttlMicros(), ChronoUnit.MICROS))));
      case AdminRequest.SetChangeRetention set ->
          createAction(
              "table set-change-retention",
              tableName,
              "changeRetention="
                  + (set.retentionMillis() == null
                      ? "none"
                      : DurationFormat.format(Duration.ofMillis(set.retentionMillis()))));
      case AdminRequest.UndropTable undrop ->
          createAction("table undrop", undrop.name(), "tableId=" + undrop.tableId());
      case AdminRequest.SetBackup(BackupSettings settings) when settings != null ->
          createAction(
              "backup start",
              settings.location().uri(),
              "retention=" + DurationFormat.format(Duration.ofMillis(settings.retentionMillis())));
      case AdminRequest.SetBackup _ -> createAction("backup stop", "", "");
      case AdminRequest.FinishRestore finish ->
          createAction(
              finish.reverted() ? "restore --revert-load" : "restore",
              finish.name(),
              finish.detail());
      case AdminRequest.CreateLink create ->
          createAction(
              "inbound create", create.link().name(), "targetSeeds=" + create.link().targetSeeds());
      case AdminRequest.UpdateLink update ->
          createAction(
              update.paused() ? "inbound pause" : "inbound resume",
              update.name(),
              update.skipBeforeMicros() == null && update.acceptedTables().isEmpty()
                  ? ""
                  : "skipBeforeMicros=%s, acceptedTables=%s"
                      .formatted(update.skipBeforeMicros(), update.acceptedTables()));
      case AdminRequest.DropLink drop -> createAction("inbound drop", drop.name(), "");
      case AdminRequest.AddServer add ->
          createAction("node add", add.server().name(), "address=" + add.server().address());
      case AdminRequest.DrainServer drain -> createAction("node drain", drain.name(), "");
      case AdminRequest.RemoveServer remove ->
          createAction("node remove", remove.name(), "poweredOff=" + remove.poweredOff());
      case AdminRequest.SetServerAddress set ->
          createAction("node set-address", set.name(), "address=" + set.address());
      case AdminRequest.SetFailoverPolicy set ->
          createAction("failover policy", "", set.policy().toString());
      case AdminRequest.RecoverPartitions recover ->
          createAction(
              "recover",
              recover.cluster(),
              "source=%s, poweredOff=%s, allowEmpty=%s, partitions=%s"
                  .formatted(
                      recover.source(),
                      recover.poweredOff(),
                      recover.allowEmpty(),
                      recover.partitions()));
      case AdminRequest.AcceptTime accept -> createAction("accept-time", accept.cluster(), "");
    };
  }

  /**
   * Describes a request that has had {@code response}. Returns null if it has done nothing, or if
   * its own transaction has recorded it.
   */
  @Nullable AdminAction describeResult(AdminRequest.Action request, Message response) {
    if (response instanceof Failure
        || response instanceof AdminRequest.ChangeVersion
        || (response instanceof RecoveryPlan plan && !plan.started())
        || (response instanceof AdminRequest.RoleStorePlan store && !store.restored())) {
      return null;
    }
    return switch (request) {
      case AdminRequest.GuardedChange guarded ->
          guarded.change() instanceof AdminRequest.RecoverPartitions
                  || guarded.change() instanceof AdminRequest.AcceptTime
              ? describeChange(guarded.change(), "")
              : null;
      case AdminRequest.StartTransition _, AdminRequest.Change _ -> null;
      case AdminRequest.AbortTransition abort -> createAction("abort", abort.transitionId(), "");
      case AdminRequest.ResolveFork fork -> createAction("recover fork", fork.keptCluster(), "");
      case AdminRequest.PromoteCluster promote ->
          createAction(
              "recover --promote",
              promote.transition().target(),
              "poweredOff=%s, allowEmpty=%s".formatted(promote.poweredOff(), promote.allowEmpty()));
      case AdminRequest.RestoreRoleStore _ -> createAction("recover role-store", "", "");
      case AdminRequest.CancelLoad cancel ->
          createAction("loads cancel", cancel.loadId(), "tableId=" + cancel.tableId());
      case AdminRequest.EraseLossExport erase ->
          createAction("loss-report --erase", "", "epoch=" + erase.epoch());
      case AdminRequest.RepairLoads _ -> createAction("repair-time", "", "");
      case AdminRequest.FinalizeUpgrade upgrade ->
          createAction("upgrade finalize", "", "featureLevel=" + upgrade.level());
    };
  }

  AdminAction createAction(String kind, String target, String detail) {
    return new AdminAction(timeMillis, certificate, kind, target, detail);
  }
}
