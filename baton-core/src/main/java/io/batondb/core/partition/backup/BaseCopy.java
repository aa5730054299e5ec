package io.batondb.core.partition.backup;

import io.batondb.core.common.TimeSource;
import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.backup.BackupObject.Base;
import io.batondb.core.partition.backup.BackupObject.Part;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.Horizons;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Uploads the rows and tombstones of one partition from a snapshot, and then their manifest. */
final class BaseCopy {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** A snapshot keeps replaced files on the disk, so it does not wait for a location for ever. */
  private static final int MAX_ATTEMPT_COUNT = 30;

  private static final int MIN_ROW_BYTES = 64;

  private final Uploads uploads;
  private final ShardContext context;
  private final AppliedLog log;
  private final BackupLocation location;
  private final Consumer<@Nullable String> onFinished;
  private final StreamPoint point;
  private final long timeMillis;
  private final long id;
  private final RowStore.Snapshot snapshot;
  private final Horizons horizons;
  private final Deque<Integer> remainingTableIds;
  private final List<Integer> partTableIds = new ArrayList<>();
  private RowRange remainingRows = RowRange.ALL;
  private List<RowBlock> pages = new ArrayList<>();
  private int pageBytes;
  private long nextReadNanos;
  private boolean closed;

  /**
   * Opens the snapshot at the head of {@code log}.
   *
   * @param onFinished gets null once the manifest is stored, or else the error; not after {@link
   *     #close}
   */
  BaseCopy(
      Uploads uploads,
      AppliedLog log,
      BackupLocation location,
      Consumer<@Nullable String> onFinished) {
    this.uploads = uploads;
    this.log = log;
    this.location = location;
    this.onFinished = onFinished;
    context = uploads.getContext();
    point = log.getHead().getPoint();
    // A Standby that lags has removed the rows of tables that still existed at the time of its
    // head.
    timeMillis = Math.max(log.getHead().timeMillis(), selectCatalogTime(context));
    id = context.scheduler().getRandom().nextLong();
    snapshot = context.rowStore().openSnapshot(log.getKeyspaces().getLive());
    horizons = log.getCopyHorizons();
    remainingTableIds =
        new ArrayDeque<>(
            log.getKeyspaces()
                .listLiveTables(
                    log.getState().getTableIds(),
                    tableId ->
                        LostRow.isExportTable(tableId) || context.getView().isDropped(tableId)));
    context.scheduler().execute(this::readNextPage);
  }

  /** A catalog time from the future would suspend the restore points until it has passed. */
  private static long selectCatalogTime(ShardContext context) {
    long catalogMillis =
        Objects.requireNonNull(context.getView().getCatalog().backup()).catalogTimeMillis();
    long nowMillis = context.getTimeMillis();
    return catalogMillis - nowMillis > TimeSource.MAX_SKEW_MICROS / 1000
        ? nowMillis
        : catalogMillis;
  }

  /** Returns the earliest time that this copy serves. */
  long getTimeMillis() {
    return timeMillis;
  }

  private void readNextPage() {
    if (closed) {
      return;
    }
    if (remainingTableIds.isEmpty()) {
      var base = new Base(point, timeMillis, id, partTableIds.size());
      uploadObject(objects -> objects.writeBase(base, partTableIds), 1, () -> finishCopy(null));
      return;
    }
    int tableId = remainingTableIds.getFirst();
    snapshot.read(
        new RowQuery(
            tableId,
            remainingRows,
            Math.min(Limits.MAX_PAGE_ROWS, uploads.getMaxObjectBytes() / MIN_ROW_BYTES),
            true,
            horizons.getReclaimable(tableId, context.getView())),
        page -> addPage(tableId, page),
        () -> finishCopy(log.createDamageException().getMessage()));
  }

  private void addPage(int tableId, RowPage page) {
    pages.add(page.rows());
    pageBytes += page.rows().length();
    long bytesPerSecond =
        Math.max(1, context.settings().snapshotBytesPerSecond() / Uploads.MAX_BASE_COPY_COUNT);
    // The credit of one second lets the reads make up for the time of an upload.
    nextReadNanos =
        Math.max(nextReadNanos, context.getNanoTime() - TimeUnit.SECONDS.toNanos(1))
            + TimeUnit.SECONDS.toNanos(page.rows().length()) / bytesPerSecond;
    byte[] lastKey = page.lastKey();
    remainingRows = lastKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(lastKey);
    if (lastKey == null) {
      remainingTableIds.removeFirst();
    }
    if (pageBytes == 0 || (lastKey != null && pageBytes < uploads.getMaxObjectBytes())) {
      pages.removeIf(rows -> rows.rowCount() == 0);
      scheduleNextPage();
      return;
    }
    var part = new Part(point, id, partTableIds.size());
    List<RowBlock> partPages = pages;
    partTableIds.add(tableId);
    pages = new ArrayList<>();
    pageBytes = 0;
    uploadObject(objects -> objects.writePart(part, partPages), 1, this::scheduleNextPage);
  }

  private void scheduleNextPage() {
    context
        .scheduler()
        .schedule(
            Duration.ofNanos(Math.max(0, nextReadNanos - context.getNanoTime())),
            this::readNextPage);
  }

  private void uploadObject(
      Consumer<PartitionObjects> write, int attemptNumber, Runnable onWritten) {
    if (closed) {
      return;
    }
    uploads.submitWrite(
        location,
        log.getPartition(),
        write,
        onWritten,
        failure -> {
          if (attemptNumber == MAX_ATTEMPT_COUNT) {
            finishCopy(failure.getMessage());
          } else {
            context
                .scheduler()
                .schedule(RETRY_DELAY, () -> uploadObject(write, attemptNumber + 1, onWritten));
          }
        });
  }

  private void finishCopy(@Nullable String error) {
    if (!closed) {
      close();
      onFinished.accept(error);
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      snapshot.release();
    }
  }
}
