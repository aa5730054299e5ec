package io.batondb.core.partition.backup;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.port.BackupStorage;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.BackupRequest.Header;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A server's part in backups and restores. Without one in progress, it does nothing. */
public final class BackupService implements ProblemSource {
  private static final long MIN_REPORTED_LAG_MILLIS = 60_000;
  private static final int REPORTED_LAG_INTERVAL_COUNT = 4;
  private static final int MAX_PENDING_REQUEST_COUNT = 8;

  private final ShardContext context;
  private final BackupStorage storage;
  private final Uploads uploads;
  private final BackupTasks tasks;
  private final Set<PartitionBackup> leaders = new LinkedHashSet<>();
  private int pendingRequestCount;

  public BackupService(ShardContext context, BackupStorage storage) {
    this.context = context;
    this.storage = storage;
    uploads = new Uploads(context, storage);
    tasks = new BackupTasks(context, storage);
  }

  /**
   * Returns the backup of a partition that this server has begun to lead.
   *
   * @param getReplicatedPosition returns up to where the other cluster has the stream
   */
  public PartitionBackup addLeader(AppliedLog log, LongSupplier getReplicatedPosition) {
    var backup = new PartitionBackup(uploads, log, getReplicatedPosition, leaders::remove);
    leaders.add(backup);
    return backup;
  }

  /** Runs every 200 ms. */
  public void advance() {
    uploads.getCatalogs().advance();
    uploads.closeFormerChains();
    tasks.removeAbandonedTasks();
  }

  /** Lets the backup keep every version of the catalog, however soon the next one follows. */
  public void onViewChanged() {
    uploads.getCatalogs().advance();
  }

  /**
   * @throws BatonException if the request is malformed, and has not been answered
   */
  public void handleRequest(BackupRequest request, Responder responder) {
    switch (request) {
      case BackupRequest.GetProgress get ->
          responder.respond(
              new BackupRequest.Progress(
                  context.clock().requireTimeMicros() / 1000,
                  leaders.stream()
                      .map(leader -> leader.findProgress(get.flushTimeMillis()))
                      .filter(Objects::nonNull)
                      .toList()));
      case BackupRequest.ReadHeader read ->
          respondFromLocation(read.location(), BackupMetadata::readHeader, responder);
      case BackupRequest.WriteHeader write -> {
        RoleRecord roles = context.getView().getRoles();
        var header =
            new Header(
                roles.pairId(),
                roles.pairName(),
                context.getView().getTopology().partitionCount(),
                write.retentionMillis(),
                write.covered());
        respondFromLocation(write.location(), metadata -> metadata.updateHeader(header), responder);
      }
      case BackupRequest.ReadTables read ->
          respondFromLocation(
              read.location(),
              metadata -> new BackupRequest.Tables(metadata.readTables(read.timeMillis())),
              responder);
      case BackupRequest.RunTask task -> tasks.runTask(task, responder);
    }
  }

  private void respondFromLocation(
      BackupLocation location, Function<BackupMetadata, Message> work, Responder responder) {
    location.validate();
    if (pendingRequestCount >= MAX_PENDING_REQUEST_COUNT) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "server=%s has %d requests waiting for a backup location"
              .formatted(context.self().name(), pendingRequestCount));
    }
    pendingRequestCount++;
    Responder counted =
        responder.mapResponse(response -> {
          pendingRequestCount--;
          return response;
        });
    storage.submit(
        location, store -> work.apply(new BackupMetadata(store)), counted::respond, counted::fail);
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    BackupSettings settings = context.getView().getCatalog().backup();
    if (settings == null) {
      return;
    }
    Stream.concat(
            Stream.ofNullable(uploads.getCatalogs().findError()),
            leaders.stream().map(PartitionBackup::findError))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(error ->
            problems.add(
                new Problem(
                    Problem.Kind.BACKUP_FAILING,
                    context.getCluster(),
                    context.self().name(),
                    null,
                    "the backup to location=%s fails: %s; writes continue, and the backup does once that is corrected, unless you run 'baton backup stop'"
                        .formatted(settings.location().uri(), error))));
    long maxLagMillis =
        Math.max(
            MIN_REPORTED_LAG_MILLIS, REPORTED_LAG_INTERVAL_COUNT * settings.uploadIntervalMillis());
    for (PartitionBackup leader : leaders) {
      Long lagMillis = leader.findLagMillis();
      if (lagMillis != null && lagMillis > maxLagMillis) {
        problems.add(
            new Problem(
                Problem.Kind.BACKUP_BEHIND,
                context.getCluster(),
                null,
                leader.getPartition(),
                "the backup's last restore point is %ds old; see 'baton backup status'"
                    .formatted(lagMillis / 1000)));
      }
    }
  }

  public BackupMetrics getMetrics() {
    return new BackupMetrics(
        leaders.stream()
            .map(PartitionBackup::findLagMillis)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null),
        leaders.stream().filter(PartitionBackup::needsBase).count(),
        uploads.getByteCount(),
        uploads.getFailureCount(),
        tasks.getRestoredRowCount());
  }
}
