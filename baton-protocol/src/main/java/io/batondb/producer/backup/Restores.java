package io.batondb.producer.backup;

import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.BackupRequest.Header;
import io.batondb.protocol.message.BackupRequest.TableCopy;
import io.batondb.protocol.message.BackupRequest.TaskKind;
import io.batondb.protocol.message.BackupRequest.TaskStatus;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.TimeRange;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.Table;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Restores from one backup. The rows go to staging tables, which get their names only when they are
 * complete. The same restore, run again, continues in the same staging tables.
 */
public final class Restores {
  private static final String STAGING_PREFIX = QualifiedName.STAGING_KEYSPACE + ".";
  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofMillis(100);

  /** The agreed times of two servers differ by no more. */
  private static final long MAX_SKEW_MILLIS = 500;

  /** A server may take a cancelled load's chunks until its lease has ended. */
  private static final long CANCELLATION_MILLIS = 6000;

  /** Begins the detail of a revert's entry in the history. */
  private static final Pattern REVERT_DETAIL =
      Pattern.compile("tableId=(\\d{1,9}), revertedLoadId=([^,]+),");

  private final BackupSession session;
  private final BackupLocation location;
  private final boolean includesLost;
  private final Header header;

  /**
   * What has been restored.
   *
   * @param rowCount the mutations written, which include replaced and deleted rows
   * @param replicated whether the Standby has them too; null without a Standby
   */
  public record Result(
      long timeMillis,
      List<String> tables,
      long rowCount,
      long byteCount,
      @Nullable Boolean replicated) {}

  /** A time, and the base copy of each partition that leads to it. */
  private record Plan(long timeMillis, List<Long> baseTimes) {}

  /**
   * With {@code includesLost}, writes that the pair has lost since their backup are restored too.
   */
  public Restores(BackupSession session, BackupLocation location, boolean includesLost) {
    location.validate();
    this.session = session;
    this.location = location;
    this.includesLost = includesLost;
    header = session.callServer(new BackupRequest.ReadHeader(location), Header.class);
  }

  /** Restores {@code name} as a new table without a time to live. A null time is the latest one. */
  public Result restoreTable(String name, String newName, @Nullable Long timeMillis) {
    Names.validate("table", newName);
    if (session.fetchCatalog().findTable(newName) != null) {
      throw BatonException.conflict(
          "table=%s exists; drop it first, or choose another name", newName);
    }
    Plan plan = createPlan(timeMillis, 0, Long.MAX_VALUE);
    List<Table> tables = readTables(plan);
    Table source =
        tables.stream()
            .filter(table -> table.name().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new BatonException(
                    ErrorCode.NOT_FOUND,
                    "table %s did not exist at time=%s; the backup has tables=%s then"
                        .formatted(
                            Diagnostics.describeValue(name),
                            Instant.ofEpochMilli(plan.timeMillis()),
                            tables.stream().map(Table::name).limit(32).toList())));
    return restoreTables(
        plan,
        List.of(
            new Table(
                source.id(), newName, source.schema().withoutTtl().withChangeRetention(null))),
        List.of());
  }

  /** Restores every table, with its time to live, into a pair that has none. */
  public Result restorePair(@Nullable Long timeMillis) {
    List<String> existing =
        session.fetchCatalog().tables().stream()
            .map(Table::name)
            .filter(name -> !name.startsWith(STAGING_PREFIX))
            .limit(8)
            .toList();
    if (!existing.isEmpty()) {
      throw BatonException.conflict(
          "a restore of all tables needs an empty pair, and this one has tables=%s; name a table and pass --as",
          existing);
    }
    Plan plan = createPlan(timeMillis, 0, Long.MAX_VALUE);
    return restoreTables(
        plan,
        readTables(plan).stream()
            .filter(table -> !table.name().startsWith(STAGING_PREFIX))
            .toList(),
        List.of());
  }

  /**
   * Gives each key of the live table that the load has written what it would hold without the load.
   */
  public Result revertLoad(String name, String loadId) {
    Catalog catalog = session.fetchCatalog();
    if (!catalog.pairId().equals(header.pairId())) {
      throw BatonException.conflict(
          "a load can be reverted only from a backup of this pair, not of pairId=%s",
          header.pairId());
    }
    Table table = catalog.getTable(name);
    if (table.schema().versionColumn() != null) {
      throw BatonException.conflict(
          "table=%s has a version column, so a later write may have the version of a loaded row, and a revert would replace it; restore an earlier time with --at and --as",
          name);
    }
    LoadRecord load = fetchLoad(table, loadId);
    if (!load.hasEnded()) {
      throw BatonException.conflict(
          "loadId=%s is open; end it first with 'baton loads cancel'", loadId);
    }
    List<LoadRecord> loads = listRevertedLoads(table, load);
    loads.forEach(this::requireNoLostRows);
    Plan plan =
        createPlan(
            null,
            load.endedAtMillis() + (load.cancelled() ? CANCELLATION_MILLIS : MAX_SKEW_MILLIS),
            getStartMillis(loads));
    return restoreTables(
        plan,
        List.of(new Table(table.id(), name, table.schema().withoutTtl().withChangeRetention(null))),
        loads);
  }

  private LoadRecord fetchLoad(Table table, String loadId) {
    return session
        .callServer(new AdminRequest.GetLoad(table.id(), loadId), AdminRequest.LoadResponse.class)
        .load();
  }

  private static long getStartMillis(List<LoadRecord> loads) {
    return loads.stream()
        .mapToLong(load -> load.openedAtMillis() - MAX_SKEW_MILLIS)
        .min()
        .orElse(0);
  }

  /**
   * Returns {@code load}, and then the loads that have been reverted since one of the list was
   * opened. They may share keys, so they are reverted again together.
   */
  private List<LoadRecord> listRevertedLoads(Table table, LoadRecord load) {
    var loads = new ArrayList<>(List.of(load));
    AdminRequest.ActionsResponse history =
        session.callServer(
            new AdminRequest.GetActions(Limits.RETAINED_ACTION_COUNT),
            AdminRequest.ActionsResponse.class);
    List<AdminAction> actions = history.actions();
    for (int index = actions.size() - 1;
        index >= 0 && actions.get(index).timeMillis() >= getStartMillis(loads) - MAX_SKEW_MILLIS;
        index--) {
      Matcher detail = REVERT_DETAIL.matcher(actions.get(index).detail());
      if (detail.lookingAt()
          && Integer.parseInt(detail.group(1)) == table.id()
          && loads.stream().noneMatch(known -> known.loadId().equals(detail.group(2)))) {
        loads.add(fetchLoad(table, detail.group(2)));
      }
    }
    if (history.truncated()
        && actions.get(0).timeMillis() >= getStartMillis(loads) - MAX_SKEW_MILLIS) {
      throw BatonException.conflict(
          "the history begins at time=%s, after loadId=%s, so it may lack a revert that this one would undo; restore an earlier time with --at and --as",
          Instant.ofEpochMilli(actions.get(0).timeMillis()), load.loadId());
    }
    return loads;
  }

  /** A replay writes lost rows as those of a link, so a revert could not tell them from others. */
  private void requireNoLostRows(LoadRecord load) {
    for (long epoch : session.getView().roles().lossEpochs()) {
      if (epoch <= load.openedEpoch()) {
        continue;
      }
      LossReport report =
          session.callServer(new AdminRequest.GetLossReport(epoch, true), LossReport.class);
      boolean hasLoadedRows =
          report.counts().stream()
              .anyMatch(count ->
                  count.tableId() == load.tableId()
                      && Set.of("load", "unknown").contains(count.path()));
      if (hasLoadedRows
          && report.partitions().stream()
              .anyMatch(
                  range -> range.cutTimeMillis() <= load.endedAtMillis() + CANCELLATION_MILLIS)) {
        throw BatonException.conflict(
            "the loss report of epoch=%d may have rows of loadId=%s, which a revert would keep if they have been replayed; restore an earlier time with --at and --as",
            epoch, load.loadId());
      }
    }
  }

  private List<Table> readTables(Plan plan) {
    return session
        .callServer(
            new BackupRequest.ReadTables(location, plan.timeMillis()), BackupRequest.Tables.class)
        .tables();
  }

  /**
   * Without {@code requestedMillis}, it takes the latest time, which must reach {@code
   * minTimeMillis}.
   */
  private Plan createPlan(
      @Nullable Long requestedMillis, long minTimeMillis, long maxBaseTimeMillis) {
    flushBackup(requestedMillis, minTimeMillis);
    Map<Integer, TaskStatus> statuses =
        TaskRunner.runTasks(session, createJob(TaskKind.INSPECT, partition -> null));
    List<TimeRange> ranges = TaskRunner.intersectRanges(statuses);
    List<String> defects = TaskRunner.listDefects(statuses);
    long lastMillis = ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).toMillis();
    long timeMillis =
        requestedMillis != null ? requestedMillis : Math.max(minTimeMillis, lastMillis);
    // Without a time, the user would take the end of an incomplete backup for its latest state.
    boolean incomplete =
        !defects.isEmpty()
            || (header.covered() != null && lastMillis < header.covered().toMillis());
    if (requestedMillis == null && (ranges.isEmpty() || (incomplete && minTimeMillis == 0))) {
      throw BatonException.conflict(
          "the backup is incomplete: it covers %s, defects=%s; see 'baton backup verify', and pass --at for a time that it covers",
          TimeRange.describeRanges(ranges), defects.stream().limit(3).toList());
    }
    if (ranges.stream().noneMatch(range -> range.contains(timeMillis))) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "the backup does not cover time=%s; it covers %s%s"
              .formatted(
                  Instant.ofEpochMilli(timeMillis),
                  TimeRange.describeRanges(ranges),
                  defects.isEmpty() ? describeLosses() : "; " + defects.get(0)));
    }
    var baseTimes = new ArrayList<Long>();
    statuses.forEach((partition, status) ->
        baseTimes.add(
            status.ranges().stream()
                .filter(
                    range -> range.contains(timeMillis) && range.fromMillis() <= maxBaseTimeMillis)
                .map(TimeRange::fromMillis)
                .max(Long::compare)
                .orElseThrow(() ->
                    new BatonException(
                        ErrorCode.NOT_FOUND,
                        "partition=%d of the backup does not lead from time=%s, before the load, to time=%s"
                            .formatted(
                                partition,
                                Instant.ofEpochMilli(maxBaseTimeMillis),
                                Instant.ofEpochMilli(timeMillis))))));
    return new Plan(timeMillis, baseTimes);
  }

  private String describeLosses() {
    return includesLost || session.getView().roles().lossEpochs().isEmpty()
        ? ""
        : "; --include-lost may cover it with writes that this pair has lost";
  }

  /** Lets this pair's running backup reach a recent time without waiting for its interval. */
  private void flushBackup(@Nullable Long requestedMillis, long minTimeMillis) {
    BackupSettings running = session.fetchCatalog().backup();
    if (running != null && running.location().equals(location)) {
      long nowMillis =
          session
              .callServer(new BackupRequest.GetProgress(0), BackupRequest.Progress.class)
              .timeMillis();
      long timeMillis =
          requestedMillis != null ? requestedMillis : Math.max(nowMillis, minTimeMillis);
      long maxAgeMillis = running.uploadIntervalMillis() + session.getTimeout().toMillis();
      if (timeMillis <= nowMillis + CANCELLATION_MILLIS && timeMillis >= nowMillis - maxAgeMillis) {
        new Backups(session).awaitRestorePoint(running, timeMillis, /* awaitsBases= */ false);
      }
    }
  }

  private TaskRunner.Job createJob(
      TaskKind kind, IntFunction<BackupRequest.@Nullable Restore> getRestore) {
    return new TaskRunner.Job(kind, location, header.partitionCount(), includesLost, getRestore);
  }

  /**
   * Each of {@code tables} has its id in the backup, and the name and the schema that it gets here.
   */
  private Result restoreTables(Plan plan, List<Table> tables, List<LoadRecord> loads) {
    LoadRecord load = loads.isEmpty() ? null : loads.get(0);
    var copies = new ArrayList<TableCopy>();
    for (Table table : tables) {
      String stagingName = createStagingName(plan, table, load);
      Catalog catalog =
          session.callServer(
              new AdminRequest.CreateTable(stagingName, table.schema()), Catalog.class);
      copies.add(new TableCopy(table.id(), catalog.getTable(stagingName).id()));
    }
    Result result;
    try {
      result = writeRows(plan, copies, loads, tables.stream().map(Table::name).toList());
    } catch (BatonException exception) {
      // Any failure but damage may pass, and the rows may have taken hours.
      if (exception.getCode() != ErrorCode.CONFLICT) {
        throw new BatonException(
            exception.getCode(),
            "%s; run the command again%s, and drop any table %s* that remains"
                .formatted(
                    exception.getMessage(),
                    load == null
                        ? " with --at %s to continue"
                            .formatted(Instant.ofEpochMilli(plan.timeMillis()))
                        : "",
                    STAGING_PREFIX));
      }
      copies.forEach(
          copy -> session.callServer(new AdminRequest.DropTable(copy.targetId()), Catalog.class));
      throw exception;
    }
    String detail =
        "%s, location=%s"
            .formatted(
                load == null
                    ? "time=" + Instant.ofEpochMilli(plan.timeMillis())
                    : "tableId=" + load.tableId() + ", revertedLoadId=" + load.loadId(),
                location.uri());
    for (int index = 0; index < tables.size(); index++) {
      session.callServer(
          new AdminRequest.FinishRestore(
              copies.get(index).targetId(), tables.get(index).name(), load != null, detail),
          Catalog.class);
    }
    return result;
  }

  private String createStagingName(Plan plan, Table table, @Nullable LoadRecord load) {
    String identity =
        List.of(
                header.pairId(),
                plan.timeMillis(),
                table.id(),
                table.name(),
                includesLost,
                load == null ? "" : load.loadId())
            .toString();
    String name =
        "%s%016x.%s"
            .formatted(
                STAGING_PREFIX,
                UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
                    .getMostSignificantBits(),
                table.name());
    return name.substring(0, Math.min(name.length(), Names.MAX_LENGTH));
  }

  /** A loss in this pair may have taken rows of finished tasks, so all run again after one. */
  private Result writeRows(
      Plan plan, List<TableCopy> copies, List<LoadRecord> loads, List<String> names) {
    List<ProducerId> producers =
        loads.stream().map(load -> ProducerId.forLoad(load.tableId(), load.loadId())).toList();
    IntFunction<BackupRequest.@Nullable Restore> getRestore =
        partition ->
            new BackupRequest.Restore(
                plan.timeMillis(),
                plan.baseTimes().get(partition),
                copies,
                producers,
                getStartMillis(loads));
    while (true) {
      long lossEpoch = session.getView().roles().getLastLossEpoch();
      Map<Integer, TaskStatus> statuses =
          TaskRunner.runTasks(session, createJob(TaskKind.RESTORE, getRestore));
      Boolean replicated = awaitStandby();
      // A revert must not read a staging table that lacks rows.
      if (!loads.isEmpty() && session.getView().roles().getLastLossEpoch() == lossEpoch) {
        statuses = TaskRunner.runTasks(session, createJob(TaskKind.REVERT, getRestore));
        replicated = awaitStandby();
      }
      if (session.getView().roles().getLastLossEpoch() == lossEpoch) {
        return new Result(
            plan.timeMillis(),
            names,
            TaskRunner.countRows(statuses),
            TaskRunner.countBytes(statuses),
            replicated);
      }
    }
  }

  /**
   * Returns whether the Standby has what the Active has now, within the timeout; null without one.
   */
  private @Nullable Boolean awaitStandby() {
    long startNanos = session.sleep(Duration.ZERO);
    for (long nowNanos = startNanos;
        nowNanos - startNanos < session.getTimeout().toNanos();
        nowNanos = session.sleep(STANDBY_POLL_INTERVAL)) {
      Long lagMillis =
          session
              .callServer(new AdminRequest.GetStatus(), AdminRequest.StatusResponse.class)
              .status()
              .lagMillis();
      RoleRecord roles = session.getView().roles();
      if (roles.getActive() != null && !roles.hasStandby(roles.getOwner())) {
        return null;
      }
      if (lagMillis != null && lagMillis <= Duration.ofNanos(nowNanos - startNanos).toMillis()) {
        return true;
      }
    }
    return false;
  }
}
