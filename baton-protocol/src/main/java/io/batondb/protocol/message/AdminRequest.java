package io.batondb.protocol.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairPerformance;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.TableSchema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request that any server of either cluster answers. Each can be retried on another server: it is
 * a {@link Change}, or its id or expected epoch makes a repetition harmless.
 */
public sealed interface AdminRequest extends Message {
  /** A request that changes nothing, so its outcome is never unknown. */
  sealed interface Query extends AdminRequest {}

  /** A request that the history records with its caller. */
  sealed interface Action extends AdminRequest {}

  /**
   * An action of the caller with {@code certificate}. Only a server may send it, for a caller of
   * its gateway or of its HTTP API.
   */
  record Attributed(
      String certificate,
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          Action action)
      implements AdminRequest {}

  /**
   * Returns {@code request} with the name of {@code caller}, if it is an action and there is a
   * certificate.
   */
  static Message attributeToCaller(Message request, Caller caller) {
    return request instanceof Action action && !caller.equals(Caller.UNRESTRICTED)
        ? new Attributed(caller.name(), action)
        : request;
  }

  /** A request whose repetition could undo a later one. It is sent in a {@link GuardedChange}. */
  sealed interface Change extends AdminRequest {
    /** Returns false for a preview, which changes nothing and needs no guard. */
    default boolean confirmed() {
      return true;
    }
  }

  /**
   * Returns the {@link ChangeVersion} for the first attempt of a change.
   *
   * @param ofTime whether the change is an {@link AcceptTime}, which needs no role store
   */
  record GetChangeVersion(boolean ofTime) implements Query {}

  /**
   * Applies {@code change} unless an attempt with {@code changeId} has been applied, and returns
   * its response. If its table, link, server or setting has changed since {@code baseVersion}, it
   * changes nothing and returns a {@link ChangeVersion}, so only a caller that still waits can
   * continue. So does the first attempt of a {@link DropTable}.
   */
  record GuardedChange(
      long changeId,
      long baseVersion,
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          Change change)
      implements Action {}

  /**
   * The {@code baseVersion} for the next attempt of a {@link GuardedChange}.
   *
   * @param notApplied whether the server knows that no earlier attempt has been applied
   */
  record ChangeVersion(long version, boolean notApplied) implements Message {}

  /**
   * Returns the {@link Catalog} from the role store, or the server's copy if the role store is
   * unreachable.
   */
  record GetCatalog() implements Query {}

  /** Returns the {@link Catalog} with the table. CONFLICT if it exists with another schema. */
  record CreateTable(String name, TableSchema schema) implements Change, Action {}

  /** Returns the {@link Catalog} with the keyspace. */
  record CreateKeyspace(String name) implements Change, Action {}

  /** Returns the {@link Catalog} without the keyspace. CONFLICT if that has a table. */
  record DropKeyspace(String name) implements Change, Action {}

  /** Returns the {@link Catalog} with the column. CONFLICT if it exists with another type. */
  record AddColumn(int tableId, Column column) implements Change, Action {}

  /**
   * Returns the {@link Catalog} without the table.
   *
   * @param keepMillis how long {@link UndropTable} can restore it. With 0, it is purged.
   */
  record DropTable(int tableId, long keepMillis) implements Change, Action {
    /** Creates a request that purges the table. */
    public DropTable(int tableId) {
      this(tableId, 0);
    }
  }

  /**
   * Returns the {@link Catalog} with the dropped table as {@code name}. CONFLICT if that is taken.
   */
  record UndropTable(int tableId, String name) implements Change {}

  /** Returns the {@link Catalog} without the dropped table. CONFLICT if it has been restored. */
  record PurgeTable(int tableId) implements Change {}

  /**
   * Returns the {@link Catalog} in which the table has this time to live.
   *
   * @param ttlMicros null for none
   * @param column null for the table's own, or else the write time
   */
  record SetTtl(int tableId, @Nullable Long ttlMicros, @Nullable String column) implements Change {}

  /**
   * Adds, changes or removes a table's change feed. Returns the catalog.
   *
   * @param retentionMillis null for no feed
   */
  record SetChangeRetention(int tableId, @Nullable Long retentionMillis) implements Change {}

  /**
   * Returns an {@link ActionsResponse} with at most {@code limit} actions. Needs the role store.
   */
  record GetActions(int limit) implements Query {}

  /** The latest administrative actions, oldest first, and whether there were earlier ones. */
  record ActionsResponse(List<AdminAction> actions, boolean truncated) implements Message {}

  /**
   * Returns a {@link StatusResponse}. Takes up to a second if a server is silent. Needs no role
   * store.
   */
  record GetStatus() implements Query {}

  /** Returns the {@link PairPerformance}, under the conditions of {@link GetStatus}. */
  record GetPerformance() implements Query {}

  /** Asks a server of the Standby for a {@link PausePrediction}. */
  record PredictPause() implements Query {}

  /**
   * For how long a switchover would refuse writes; null if a marker or the role store timed out.
   */
  record PausePrediction(@Nullable Long pauseMillis) implements Message {}

  /**
   * Returns the {@link TimeStep} from the agreed time to the wall clocks of {@code cluster}. With
   * {@code confirmed}, the agreed time makes that step.
   */
  record AcceptTime(String cluster, boolean confirmed) implements Change {}

  /** The response to {@link AcceptTime}. */
  record TimeStep(long fromMillis, long toMillis) implements Message {}

  /**
   * Records the role change in the role record and returns a {@link TransitionResponse}. The
   * controllers take it from there. CONFLICT if the epoch is not {@code expectedEpoch} or the roles
   * do not allow it.
   *
   * @param previousId unless null, the expected {@link RoleRecord#getLatestTransitionId}. Not every
   *     role change ends the epoch, so only this keeps a late attempt from undoing a later one.
   */
  record StartTransition(Transition transition, long expectedEpoch, @Nullable String previousId)
      implements Action {
    public StartTransition(Transition transition, long expectedEpoch) {
      this(transition, expectedEpoch, null);
    }

    /** Returns the request of a caller that has seen {@code roles}. A failover overtakes others. */
    public static StartTransition create(
        Transition transition, long expectedEpoch, RoleRecord roles) {
      return new StartTransition(
          transition,
          expectedEpoch,
          transition.kind() == Transition.Kind.FAILOVER ? null : roles.getLatestTransitionId());
    }
  }

  /**
   * Returns a {@link TransitionResponse} as soon as the role change has an outcome, or after a
   * second without one.
   */
  record AwaitTransition(String transitionId) implements Query {}

  /**
   * Ends the role change unless it has an outcome already, and returns a {@link TransitionResponse}
   * with the outcome.
   */
  record AbortTransition(String transitionId) implements Action {}

  /**
   * Creates the load unless it exists, and returns a {@link LoadResponse} with the stored record.
   *
   * @param epoch an epoch in which no partition had a cursor for the load, or 0
   */
  record OpenLoad(int tableId, String loadId, long rowVersion, long epoch) implements AdminRequest {
    public OpenLoad(int tableId, String loadId, long rowVersion) {
      this(tableId, loadId, rowVersion, 0);
    }
  }

  /**
   * Returns a {@link LoadResponse}, or NOT_FOUND.
   *
   * @param allowStale whether the load may have ended since, so that no role store is needed
   */
  record GetLoad(int tableId, String loadId, boolean allowStale) implements Query {
    public GetLoad(int tableId, String loadId) {
      this(tableId, loadId, false);
    }
  }

  /**
   * Closes the load and returns a {@link LoadResponse}. CONFLICT if it was closed with another
   * chunk count.
   *
   * @param digest the digest of all chunks, or 0 if it is unknown
   */
  record CompleteLoad(int tableId, String loadId, long chunkCount, long digest)
      implements AdminRequest {
    public CompleteLoad(int tableId, String loadId, long chunkCount) {
      this(tableId, loadId, chunkCount, 0);
    }
  }

  /**
   * Makes servers refuse the load's chunks from the moment they learn of it, and returns a {@link
   * LoadResponse}. Saved rows stay. CONFLICT if the load is complete.
   */
  record CancelLoad(int tableId, String loadId) implements Action {}

  /**
   * Cancels one open load whose version is in the future. If there is none, leaders stop raising
   * versions to those of such loads. The response is a {@link LoadRepairStep}.
   */
  record RepairLoads() implements Action {}

  /** {@code endedLoad} is null after the last step. */
  record LoadRepairStep(@Nullable LoadRecord endedLoad) implements Message {}

  /**
   * Returns the {@link LossReport} of an epoch in {@link RoleRecord#lossEpochs}, or NOT_FOUND.
   *
   * @param confirmed whether the role store must confirm that a report is not final yet. That is a
   *     transaction, so it is too expensive for every client.
   */
  record GetLossReport(long epoch, boolean confirmed) implements Query {}

  /**
   * Keeps the stream of {@code keptCluster}, the Active, in every partition that has forked, and
   * takes the other cluster Offline with a loss report. Returns the {@link RoleRecord}.
   */
  record ResolveFork(String keptCluster, long expectedEpoch) implements Action {}

  /**
   * Returns the {@link RecoveryPlan} for the partitions of {@code cluster} that have no quorum, and
   * starts it if {@code confirmed}. Only a server of that cluster answers.
   *
   * @param partitions empty for all
   * @param source a server of {@code cluster} or the other cluster; null for the latest copy
   * @param poweredOff the operator's assurance that the servers that do not respond do not run
   * @param allowEmpty whether a partition without any copy continues without its rows
   */
  record RecoverPartitions(
      String cluster,
      List<Integer> partitions,
      @Nullable String source,
      boolean confirmed,
      boolean poweredOff,
      boolean allowEmpty)
      implements Change {}

  /** Like {@link RecoverPartitions}, for a failover whose target is Offline. */
  record PromoteCluster(
      Transition transition, boolean confirmed, boolean poweredOff, boolean allowEmpty)
      implements Action {}

  /**
   * Returns the {@link RoleStorePlan}, and if {@code confirmed}, fills an empty role store from the
   * server's copies.
   */
  record RestoreRoleStore(boolean confirmed, boolean poweredOff) implements Action {}

  /**
   * The response to {@link RestoreRoleStore}. {@code needed} is whether the store had no role
   * record.
   */
  record RoleStorePlan(boolean needed, List<String> blockers, boolean restored)
      implements Message {}

  /** Returns the {@link UpgradeStatus}. */
  record GetUpgradeStatus() implements Query {}

  /**
   * Raises the pair's feature level to {@code level}, unless it has been reached, and returns the
   * {@link UpgradeStatus}. CONFLICT if a server or a linked cluster is not ready for it.
   */
  record FinalizeUpgrade(int level) implements Action {}

  /** Deletes the exported rows of the final report of {@code epoch}, and returns that report. */
  record EraseLossExport(long epoch) implements Action {}

  /** Stores and returns {@code policy}. */
  record SetFailoverPolicy(FailoverPolicy policy) implements Change {}

  /** Adds a server, whose id is ignored, or ends its drain. Returns the {@link Topology}. */
  record AddServer(ServerInfo server) implements Change {}

  /** Starts to move a server's replicas away, and returns the {@link Topology}. */
  record DrainServer(String name) implements Change {}

  /**
   * Returns the {@link Topology} without the server. CONFLICT unless it has been drained, and while
   * it may still grant leases.
   *
   * @param poweredOff the operator's assurance that the server does not run, and so grants no lease
   */
  record RemoveServer(String name, boolean poweredOff) implements Change {}

  /** Returns the {@link Topology} in which the server {@code name} has these addresses. */
  record SetServerAddress(String name, String address, String httpUrl, @Nullable String cqlAddress)
      implements Change {}

  /** Returns the server's copy of the {@link InboundLinks} that start at this cluster. */
  record GetLinks() implements Query {}

  /**
   * Returns the {@link InboundLinks} with the link. CONFLICT if its name, or one of its tables and
   * its target, are taken, or if it could miss deletes of a table that is not in {@code
   * acceptedTables}; see {@link InboundLinks#listTablesWithMissedDeletes}.
   */
  record CreateLink(InboundLink link, List<String> acceptedTables) implements Change {

    public CreateLink(InboundLink link) {
      this(link, List.of());
    }
  }

  /**
   * Pauses or resumes a link, and returns the {@link InboundLinks}. A null {@code skipBeforeMicros}
   * keeps the link's.
   */
  record UpdateLink(
      String name, boolean paused, @Nullable Long skipBeforeMicros, List<String> acceptedTables)
      implements Change {

    /** The target may keep the rows of the dropped predecessors of {@code acceptedTables}. */
    public UpdateLink {
      acceptedTables = Objects.requireNonNullElse(acceptedTables, List.of());
    }

    public UpdateLink(String name, boolean paused, @Nullable Long skipBeforeMicros) {
      this(name, paused, skipBeforeMicros, List.of());
    }
  }

  /** Returns the {@link InboundLinks} without the link. */
  record DropLink(String name) implements Change {}

  /**
   * Starts or changes the backup, or with null, stops it. Returns the {@link Catalog}. CONFLICT if
   * one is running to another location.
   */
  record SetBackup(@Nullable BackupSettings settings) implements Change {}

  /**
   * Gives the complete staging table {@code tableId} its {@code name}, and returns the {@link
   * Catalog}.
   *
   * @param reverted whether it has served to revert a load in the table {@code name}, and is purged
   * @param detail for the history
   */
  record FinishRestore(int tableId, String name, boolean reverted, String detail)
      implements Change {}

  /** The response to {@link GetStatus}. */
  record StatusResponse(PairStatus status) implements Message {}

  /**
   * The state of a role change. {@code result} is null while it is in progress.
   *
   * @param absent whether the role store is confirmed to lack it, as after a restore
   */
  record TransitionResponse(@Nullable RoleChange result, boolean absent) implements Message {
    public TransitionResponse(@Nullable RoleChange result) {
      this(result, false);
    }
  }

  /** The stored record of a load. */
  record LoadResponse(LoadRecord load) implements Message {}
}
