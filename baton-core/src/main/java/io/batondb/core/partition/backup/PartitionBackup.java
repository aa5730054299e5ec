package io.batondb.core.partition.backup;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupObject.Segment;
import io.batondb.core.partition.change.ChangeReader;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.protocol.message.TimeRange;
import io.batondb.protocol.schema.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backup of one partition, while this replica leads it.
 *
 * <p>The leader in the Standby is the <em>writer</em>, or that in the Active if there is no
 * Standby. The other leader only watches the location, to know what log it must keep for a role
 * change. If the location stops advancing, it uploads what the Standby has confirmed. No lock is
 * needed: {@link BackupIndex} accepts the objects of any number of leaders.
 *
 * <p>A base copy takes minutes, and a leadership may move more often. So a former leader finishes
 * its copy, and the new one begins none while it sees that copy grow.
 */
public final class PartitionBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionBackup.class);
  private static final long RETRY_DELAY_MILLIS = 2000;

  /** Keeps the first reads of the location away from the writes that a role change has held. */
  private static final long START_DELAY_MILLIS = 1000;

  private static final long MAX_PRUNING_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** For this many upload intervals, a writer without the needed log waits for the other leader. */
  private static final int HANDOVER_INTERVAL_COUNT = 4;

  /** A former leader's base copy that stores no part for this many upload intervals is dead. */
  private static final int BASE_WAIT_INTERVAL_COUNT = 2;

  private final Uploads uploads;
  private final ShardContext context;
  private final AppliedLog log;
  private final LongSupplier getReplicatedPosition;
  private final Consumer<PartitionBackup> onClosed;
  private @Nullable Scope scope;
  private @Nullable SegmentChain chain;
  private @Nullable Pruner pruner;
  private @Nullable String pruningError;

  /** The stored segments to continue if {@link #chain} cannot. */
  private final Deque<SegmentChain.Start> fallbacks = new ArrayDeque<>();

  private @Nullable List<TimeRange> ranges;
  private @Nullable Segment lastSeenSegment;
  private long storedPosition;
  private long storedTimeMillis;
  private long flushTimeMillis;
  private long nextListingAtMillis;
  private long unfinishedPartCount;
  private boolean awaitsFormerLeader;
  private boolean listing;
  private boolean writerStalled;
  private @Nullable String listingError;

  /** What a chain depends on. After a change, the leader starts again from the location. */
  private record Scope(
      BackupLocation location,
      long startTimeMillis,
      boolean writer,
      long installCount,
      long epoch,
      long repairPosition,
      List<Cut> reportedCuts) {}

  private record Listing(
      List<SegmentChain.Start> starts,
      List<TimeRange> ranges,
      List<BackupObject> expired,
      long unfinishedPartCount) {}

  PartitionBackup(
      Uploads uploads,
      AppliedLog log,
      LongSupplier getReplicatedPosition,
      Consumer<PartitionBackup> onClosed) {
    this.uploads = uploads;
    this.log = log;
    this.getReplicatedPosition = getReplicatedPosition;
    this.onClosed = onClosed;
    context = uploads.getContext();
  }

  private @Nullable BackupSettings findSettings() {
    return context.getRole() == Role.OFFLINE ? null : context.getView().getCatalog().backup();
  }

  /** Returns the position up to which the backup needs no log. */
  public long getReleasedPosition() {
    if (findSettings() == null) {
      return Long.MAX_VALUE;
    }
    return scope == null ? 0 : storedPosition;
  }

  private @Nullable Scope findCurrentScope() {
    BackupSettings settings = findSettings();
    if (settings == null) {
      return null;
    }
    return new Scope(
        settings.location(),
        settings.startTimeMillis(),
        !context.getView().getRoles().hasStandby(context.getCluster()),
        log.getInstallCount(),
        log.getHead().role().epoch(),
        log.getState().getRepair().position(),
        Cut.listReportedCuts(context.getView(), log.getPartition()));
  }

  /** Under a lease, the role record and the catalog are current. */
  private boolean isSettled() {
    RoleRecord roles = context.getView().getRoles();
    long lossEpoch = roles.getLastLossEpoch();
    return context.hasLease()
        && context.clock().isSynchronized()
        && roles.getActive() != null
        && log.getHead().role().epoch() == roles.epoch()
        && (lossEpoch <= roles.retiredLossEpoch()
            || context.getView().findLossReport(lossEpoch) != null)
        && log.getHead().timeMillis() >= Objects.requireNonNull(scope).startTimeMillis()
        && log.findSuspension() == null
        && !log.isMerging()
        && !log.isInFuture()
        && !log.getState().getRepair().running()
        && uploads.getCatalogs().isCurrent();
  }

  /**
   * While there is a Standby, only what both clusters have is uploaded, so a failover loses none.
   */
  private long getUploadablePosition() {
    if (scope == null || !scope.equals(findCurrentScope()) || !isSettled()) {
      return 0;
    }
    return scope.writer() ? log.getHead().position() : getReplicatedPosition.getAsLong();
  }

  /** Runs every 200 ms. */
  public void advance() {
    Scope current = findCurrentScope();
    if (!Objects.equals(current, scope)) {
      changeScope(current);
    }
    BackupSettings settings = findSettings();
    if (current == null || settings == null) {
      return;
    }
    if (chain != null) {
      advanceChain(chain, current, settings);
    }
    if (chain == null
        && !listing
        && context.getMonotonicMillis() >= nextListingAtMillis
        && isSettled()) {
      if (current.writer() || writerStalled) {
        submitListing(
            current,
            createListing(current, settings),
            result -> openChain(result, current, settings));
      } else {
        watchLocation(current, settings);
      }
    }
  }

  private void cancelPruning() {
    pruningError = null;
    if (pruner != null) {
      pruner.cancel();
      pruner = null;
    }
  }

  private void changeScope(@Nullable Scope next) {
    cancelPruning();
    closeChain();
    if (scope == null || next == null || next.startTimeMillis() != scope.startTimeMillis()) {
      ranges = null;
      storedTimeMillis = context.getTimeMillis();
    }
    scope = next;
    storedPosition = 0;
    lastSeenSegment = null;
    unfinishedPartCount = 0;
    writerStalled = false;
    listingError = null;
    nextListingAtMillis = context.getMonotonicMillis() + START_DELAY_MILLIS;
  }

  private void advanceChain(SegmentChain current, Scope currentScope, BackupSettings settings) {
    recordChainProgress(current);
    if (current.getState() != ChangeReader.State.OPEN) {
      boolean truncated = current.getState() == ChangeReader.State.TRUNCATED;
      closeChain();
      continueFallback(currentScope, settings, truncated);
      return;
    }
    boolean caughtUp =
        current.getTimeMillis() >= log.getHead().timeMillis() - settings.uploadIntervalMillis();
    boolean finished =
        currentScope.writer()
            ? context.getMonotonicMillis() >= nextListingAtMillis && caughtUp
            : caughtUp || current.getPosition() >= getUploadablePosition();
    if (finished && current.isIdle()) {
      closeChain();
      writerStalled = false;
      return;
    }
    current.requestFlush(flushTimeMillis);
    if (currentScope.writer() && !awaitsFormerLeader) {
      current.startBaseIfDue(settings.baseIntervalMillis());
    }
    current.uploadSegmentIfDue(settings.uploadIntervalMillis());
  }

  private void recordChainProgress(SegmentChain current) {
    if (current.getPosition() > storedPosition
        && current.getState() == ChangeReader.State.OPEN
        && current.isConfirmed()) {
      storedPosition = current.getPosition();
      storedTimeMillis = current.getTimeMillis();
    }
    TimeRange range = current.findRange();
    if (range != null && ranges != null && current.isConfirmed()) {
      ranges = TimeRange.mergeRanges(Stream.concat(ranges.stream(), Stream.of(range)).toList());
    }
  }

  private <T> void submitListing(
      Scope current, Function<PartitionObjects, T> work, Consumer<T> onResult) {
    listing = true;
    uploads
        .getListingQueue()
        .submit(release ->
            uploads.submitWork(
                current.location(),
                log.getPartition(),
                work,
                result -> {
                  release.run();
                  listing = false;
                  if (current.equals(scope)) {
                    listingError = null;
                    onResult.accept(result);
                  }
                },
                failure -> {
                  release.run();
                  listing = false;
                  listingError = failure.getMessage();
                  nextListingAtMillis = context.getMonotonicMillis() + RETRY_DELAY_MILLIS;
                }));
  }

  private void watchLocation(Scope current, BackupSettings settings) {
    String startAfter = lastSeenSegment == null ? "" : lastSeenSegment.getName();
    submitListing(
        current,
        objects ->
            objects.listObjects(startAfter).stream()
                .filter(object ->
                    object instanceof Segment segment
                        && segment.timeMillis() >= current.startTimeMillis())
                .map(Segment.class::cast)
                .reduce((_, later) -> later),
        last -> {
          last.ifPresent(segment -> {
            lastSeenSegment = segment;
            storedPosition = segment.point().position();
            storedTimeMillis = segment.timeMillis();
          });
          writerStalled =
              last.isEmpty() && lastSeenSegment != null && getUploadablePosition() > storedPosition;
          nextListingAtMillis =
              context.getMonotonicMillis()
                  + (writerStalled ? 0 : settings.uploadIntervalMillis() * 4 / 3);
        });
  }

  /** Returns the work that stores the cuts, and finds the last segments and the expired objects. */
  private Function<PartitionObjects, Listing> createListing(
      Scope current, BackupSettings settings) {
    Catalog catalog = context.getView().getCatalog();
    List<Cut> cuts =
        Stream.concat(
                Cut.listActivationCuts(log.getState()).stream(), current.reportedCuts().stream())
            .distinct()
            .toList();
    long nowMillis = context.getTimeMillis();
    long retainedMillis = nowMillis - settings.retentionMillis();
    boolean prunes = current.writer() && context.clock().isConfirmed();
    boolean prunesCatalogs = prunes && log.getPartition() == 0;
    return objects -> {
      objects.getMetadata().requirePair(catalog.pairId());
      objects.getMetadata().writeCatalogIfMissing(catalog);
      List<BackupObject> stored = objects.listObjects("");
      objects.writeCuts(current.epoch(), cuts, stored);
      var index = new BackupIndex(stored, cuts, nowMillis);
      var expired =
          new LinkedHashSet<>(prunes ? index.listExpiredObjects(retainedMillis) : List.of());

      if (prunesCatalogs) {
        objects.getMetadata().pruneCatalogs(retainedMillis);
      }
      var remaining =
          new BackupIndex(
              stored.stream().filter(object -> !expired.contains(object)).toList(),
              cuts,
              nowMillis);
      return new Listing(
          remaining.listLastSegments().stream()
              .filter(segment ->
                  segment.timeMillis() >= current.startTimeMillis()
                      && segment.point().position() >= current.repairPosition())
              .map(segment ->
                  new SegmentChain.Start(
                      segment.point(),
                      segment.timeMillis(),
                      false,
                      remaining.findBaseTimeMillis(segment.point())))
              .toList(),
          TimeRange.intersectRanges(
              List.of(remaining.listRanges(), objects.getMetadata().listCatalogRange())),
          List.copyOf(expired),
          remaining.countUnfinishedParts());
    };
  }

  private void openChain(Listing result, Scope current, BackupSettings settings) {
    ranges = result.ranges();
    cancelPruning();
    pruner =
        new Pruner(
            uploads,
            current.location(),
            log.getPartition(),
            result.expired(),
            error -> pruningError = error);
    fallbacks.clear();
    fallbacks.addAll(result.starts());
    result.starts().stream()
        .mapToLong(start -> start.point().position())
        .min()
        .ifPresent(position -> storedPosition = position);
    result.starts().stream()
        .mapToLong(SegmentChain.Start::timeMillis)
        .min()
        .ifPresent(timeMillis -> storedTimeMillis = timeMillis);
    awaitsFormerLeader = result.unfinishedPartCount() > unfinishedPartCount;
    unfinishedPartCount = result.unfinishedPartCount();
    nextListingAtMillis =
        context.getMonotonicMillis() + (current.writer() ? drawListingDelayMillis(settings) : 0);
    continueFallback(current, settings, false);
  }

  /**
   * Continues the next stored segment. Without one, a writer begins a chain, which leaves a gap.
   */
  private void continueFallback(Scope current, BackupSettings settings, boolean truncated) {
    // Only a Standby can be behind the records of the current epoch.
    fallbacks.removeIf(start ->
        start.point().position() > log.getHead().position()
            && (start.point().epoch() < current.epoch() || context.getRole() == Role.ACTIVE));
    SegmentChain.Start start = fallbacks.poll();
    long nowMillis = context.getMonotonicMillis();
    boolean awaitsOtherLeader =
        truncated
            && context.getRole() == Role.STANDBY
            && uploads.recordTruncation(log.getPartition(), storedPosition)
                < HANDOVER_INTERVAL_COUNT * settings.uploadIntervalMillis();
    if (start == null && current.writer() && !awaitsOtherLeader && getUploadablePosition() > 0) {
      if (truncated) {
        LOGGER.warn(
            "the log of partition={} no longer reaches back to the backup's position={}, so the backup has a gap until its next base copy",
            log.getPartition(),
            storedPosition);
      }
      start = new SegmentChain.Start(log.getHead().getPoint(), log.getHead().timeMillis(), true, 0);
      storedPosition = start.point().position();
    }
    if (start == null) {
      writerStalled = false;
      nextListingAtMillis =
          nowMillis + Math.max(RETRY_DELAY_MILLIS, settings.uploadIntervalMillis() / 3);
    } else {
      chain =
          new SegmentChain(uploads, log, current.location(), this::getUploadablePosition, start);
    }
  }

  /** A listing delays the partition's uploads, so those of a server must not coincide. */
  private long drawListingDelayMillis(BackupSettings settings) {
    if (awaitsFormerLeader) {
      return BASE_WAIT_INTERVAL_COUNT * settings.uploadIntervalMillis();
    }
    long maxMillis = Math.min(MAX_PRUNING_INTERVAL_MILLIS, settings.retentionMillis() / 4);
    return context.scheduler().getRandom().nextLong(maxMillis / 2, maxMillis);
  }

  private void closeChain() {
    if (chain != null) {
      recordChainProgress(chain);
      chain.close();
      chain = null;
    }
  }

  /** Returns the state, and asks for an early upload if {@code nextFlushTimeMillis} is not 0. */
  BackupRequest.@Nullable PartitionProgress findProgress(long nextFlushTimeMillis) {
    flushTimeMillis = Math.max(flushTimeMillis, nextFlushTimeMillis);
    return scope == null
        ? null
        : new BackupRequest.PartitionProgress(
            log.getPartition(),
            scope.writer() || chain != null || hasAssisted() ? ranges : null,
            needsBase(),
            findError());
  }

  private boolean hasAssisted() {
    return ranges != null
        && !ranges.isEmpty()
        && ranges.getLast().toMillis() >= storedTimeMillis - 1;
  }

  int getPartition() {
    return log.getPartition();
  }

  boolean needsBase() {
    return scope != null && scope.writer() && chain != null && chain.needsBase();
  }

  @Nullable String findError() {
    return Stream.of(listingError, chain == null ? null : chain.findError(), pruningError)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the age of the restore point, or of the last segment before the first base copy. */
  @Nullable Long findLagMillis() {
    if (scope == null) {
      return null;
    }
    boolean hasRestorePoint =
        scope.writer()
            && ranges != null
            && !ranges.isEmpty()
            && ranges.getLast().toMillis() >= scope.startTimeMillis();
    return Math.max(
        0,
        context.getTimeMillis()
            - (hasRestorePoint
                ? Objects.requireNonNull(ranges).getLast().toMillis()
                : storedTimeMillis));
  }

  /** Ends the backup when the leadership ends, except for a base copy. */
  public void close() {
    Scope lastScope = scope;
    if (chain != null && lastScope != null && chain.stopSegments()) {
      uploads.continueBaseCopy(chain, () -> lastScope.equals(findCurrentScope()));
      chain = null;
    }
    changeScope(null);
    onClosed.accept(this);
  }
}
