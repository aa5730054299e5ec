package io.batondb.cli.verify;

import io.batondb.cli.PairSession;
import io.batondb.cli.Partitions;
import io.batondb.client.ClientCore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares every replica of a pair while it takes writes. Use an instance once. */
public final class Verifier {
  /** Compares 3.75 billion rows per server, or 30 TB on 40 servers, in under 10 hours. */
  private static final long DEFAULT_ROWS_PER_SECOND_PER_SERVER = 110_000;

  private static final long MIN_DEFAULT_ROWS_PER_SECOND = 200_000;

  /** Each partition has one page in flight, for a round trip between the sites. */
  private static final int CONCURRENCY_PER_SERVER = 4;

  private static final int MIN_CONCURRENCY = 16;

  /**
   * A server that restarts loses its snapshots, and the partition continues from a new checkpoint.
   */
  private static final int MAX_CHECKPOINT_COUNT = 5;

  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PairSession session;
  private final long rowsPerSecond;
  private final int concurrency;
  private final Consumer<String> progress;
  private final Findings findings = new Findings();
  private long nextReadNanos = System.nanoTime();
  private long reportedAtNanos = System.nanoTime();
  private int finishedPartitionCount;
  private boolean restoring;

  /**
   * Each replica's rows are read at {@code rowsPerSecond} at most. A replica may lag by the
   * session's timeout.
   *
   * @param rowsPerSecond null for a rate that follows the size of the smaller cluster
   */
  public Verifier(PairSession session, @Nullable Long rowsPerSecond, Consumer<String> progress)
      throws InterruptedException {
    this.session = session;
    PairView view = session.getView();
    int serverCount =
        view.roles().roles().keySet().stream()
            .mapToInt(cluster -> view.topology().getServers(cluster).size())
            .min()
            .orElseThrow();
    concurrency = Math.max(MIN_CONCURRENCY, CONCURRENCY_PER_SERVER * serverCount);
    this.rowsPerSecond =
        rowsPerSecond != null
            ? rowsPerSecond
            : Math.max(
                MIN_DEFAULT_ROWS_PER_SECOND, DEFAULT_ROWS_PER_SECOND_PER_SERVER * serverCount);
    this.progress = progress;
  }

  /** Like {@link #compareTables}, and gives every replica the newest row of each differing key. */
  public VerifyReport restoreTables(List<Table> tables) throws InterruptedException {
    restoring = true;
    return compareTables(tables);
  }

  public VerifyReport compareTables(List<Table> tables) throws InterruptedException {
    int partitionCount = session.getView().topology().partitionCount();
    if (!tables.isEmpty()) {
      Partitions.runConcurrently(
          partitionCount, concurrency, partition -> comparePartition(partition, tables));
    }
    return findings.createReport(partitionCount);
  }

  private void comparePartition(int partition, List<Table> tables) throws InterruptedException {
    var cursor = new Cursor(tables);
    for (int checkpointCount = 1; !cursor.tables.isEmpty(); checkpointCount++) {
      try {
        int pageRowCount = Math.clamp(rowsPerSecond / concurrency, 1, Limits.MAX_PAGE_ROWS);
        compareAtCheckpoint(
            new PartitionVerifier(session, findings, partition, pageRowCount), cursor);
      } catch (BatonException exception) {
        if (exception.getCode() != ErrorCode.NOT_FOUND || checkpointCount == MAX_CHECKPOINT_COUNT) {
          findings.addError(
              "partition=%d was not compared: %s".formatted(partition, exception.getMessage()));
          break;
        }
        int tableId = cursor.tables.getFirst().id();
        if (!LostRow.isExportTable(tableId)
            && session.call(ClientCore::listTables).stream()
                .noneMatch(table -> table.id() == tableId)) {
          cursor.advanceTable();
        }
      }
    }
    synchronized (this) {
      finishedPartitionCount++;
    }
  }

  private void compareAtCheckpoint(PartitionVerifier verifier, Cursor cursor)
      throws InterruptedException {
    while (!cursor.tables.isEmpty()) {
      PageComparison page = verifier.comparePage(cursor.tables.getFirst(), cursor.range);
      findings.addRows(page.rowCount());
      if (restoring) {
        verifier.restoreRows(cursor.tables.getFirst(), page.differences());
      }
      if (page.lastKey() != null) {
        cursor.range = RowRange.ALL.resumeAfter(page.lastKey());
      } else {
        if (cursor.tables.size() == 1) {
          verifier.releaseSnapshots(cursor.tables.getFirst(), cursor.range);
        }
        cursor.advanceTable();
      }
      TimeUnit.NANOSECONDS.sleep(chargeRows(page.rowCount()));
    }
  }

  /**
   * Returns how long the caller must wait to keep the rate, and reports progress when it is due.
   */
  private synchronized long chargeRows(int rowCount) {
    long nowNanos = System.nanoTime();
    if (nowNanos - reportedAtNanos >= PROGRESS_INTERVAL_NANOS) {
      reportedAtNanos = nowNanos;
      VerifyReport report = findings.createReport(finishedPartitionCount);
      progress.accept(
          "%d partitions finished, %d rows compared, %d differences"
              .formatted(finishedPartitionCount, report.rowCount(), report.differenceCount()));
    }
    long waitNanos =
        Math.max(0, nextReadNanos - nowNanos) + TimeUnit.SECONDS.toNanos(rowCount) / rowsPerSecond;
    nextReadNanos = nowNanos + waitNanos;
    return waitNanos;
  }

  /** What remains of one partition: {@code range} of the first table, and the other tables. */
  private static final class Cursor {
    private final ArrayDeque<Table> tables;
    private RowRange range = RowRange.ALL;

    Cursor(List<Table> tables) {
      this.tables = new ArrayDeque<>(tables);
    }

    void advanceTable() {
      tables.removeFirst();
      range = RowRange.ALL;
    }
  }
}
