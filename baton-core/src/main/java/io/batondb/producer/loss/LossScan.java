package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads every row of a final {@link LossReport} from the Active, and optionally replays the missing
 * ones. It holds one page for each of a few partitions, and runs on the thread of a router that is
 * not pinned.
 *
 * <p>A replay is a producer of kind INBOUND with a fresh id. Row versions make it idempotent, so a
 * scan that failed is simply run again.
 */
public final class LossScan {
  private static final int CONCURRENT_PARTITION_COUNT = 16;
  private static final Duration STATUS_RETRY_DELAY = Duration.ofMillis(250);

  private final Router router;
  private final LossReport report;
  private final boolean replay;
  private final Duration timeout;
  private final Listener listener;
  private final Map<Integer, Long> streamTimesByPartition = new HashMap<>();
  private int startedPartitionCount;
  private int finishedPartitionCount;
  private long rowCount;
  private boolean failed;

  /** Receives the rows and then one outcome. */
  public interface Listener {
    /** In a replay, the rows that are {@link MarkedRow#isReplayable} have been committed. */
    void onRows(List<MarkedRow> rows);

    void onCompleted();

    void onFailure(BatonException exception);
  }

  /**
   * Creates a scan whose requests each retry for {@code timeout}. The constructor may run on any
   * thread.
   */
  public LossScan(
      Router router, LossReport report, boolean replay, Duration timeout, Listener listener) {
    report.requireFinal();
    this.router = router;
    this.report = report;
    this.replay = replay;
    this.timeout = timeout;
    this.listener = listener;
  }

  public void start() {
    readStreamTimes(router.computeDeadline(timeout));
  }

  /** Rows expire by the Active's stream time, from which this machine's clock may differ. */
  private void readStreamTimes(long deadlineNanos) {
    router.call(
        Destination.ANY_SERVER,
        new AdminRequest.GetStatus(),
        AdminRequest.StatusResponse.class,
        deadlineNanos,
        response -> {
          String owner = Objects.requireNonNull(router.getView()).roles().getOwner();
          response
              .status()
              .getCluster(owner)
              .partitions()
              .forEach(
                  status -> streamTimesByPartition.put(status.partition(), status.timeMillis()));
          if (streamTimesByPartition.size() == report.partitions().size()) {
            startPartitions();
          } else if (router.getScheduler().getNanoTime() >= deadlineNanos) {
            failScan(
                new BatonException(
                    ErrorCode.UNAVAILABLE,
                    "only %d of %d partitions of cluster=%s reported a leader within timeout=%s"
                        .formatted(
                            streamTimesByPartition.size(),
                            report.partitions().size(),
                            owner,
                            timeout)));
          } else {
            router
                .getScheduler()
                .schedule(STATUS_RETRY_DELAY, () -> readStreamTimes(deadlineNanos));
          }
        },
        this::failScan);
  }

  private void startPartitions() {
    router.call(
        Destination.ANY_SERVER,
        new AdminRequest.GetCatalog(),
        Catalog.class,
        router.computeDeadline(timeout),
        response -> {
          for (int index = 0; index < CONCURRENT_PARTITION_COUNT; index++) {
            startNextPartition(Objects.requireNonNull(router.getView()).catalog());
          }
        },
        this::failScan);
  }

  private void startNextPartition(Catalog catalog) {
    if (startedPartitionCount < report.partitions().size()) {
      int index = startedPartitionCount++;
      var partition =
          new ActivePartition(
              router,
              catalog,
              report.epoch(),
              report.partitions().get(index),
              Boolean.TRUE.equals(report.exportComplete()),
              Objects.requireNonNull(streamTimesByPartition.get(index)),
              timeout,
              this::failScan);
      readNextPage(new LossReader(partition, replay), catalog);
    }
  }

  private void failScan(BatonException exception) {
    if (!failed) {
      failed = true;
      listener.onFailure(exception);
    }
  }

  private void readNextPage(LossReader reader, Catalog catalog) {
    if (reader.hasNextPage()) {
      reader.readPage(rows -> {
        if (!failed) {
          rowCount += rows.size();
          listener.onRows(rows);
          readNextPage(reader, catalog);
        }
      });
    } else if (++finishedPartitionCount == report.partitions().size()) {
      finishScan();
    } else {
      startNextPartition(catalog);
    }
  }

  /** The export is a table of the Active, so a later loss can take its rows. */
  private void finishScan() {
    long lostRowCount = Objects.requireNonNull(report.lostRowCount());
    if (rowCount >= lostRowCount) {
      listener.onCompleted();
    } else {
      failScan(
          BatonException.conflict(
              "the export of epoch=%d has only %d of lostRowCount=%d rows, which have been %s; a later loss has taken the others. Find them by their receipts, and write them again",
              report.epoch(), rowCount, lostRowCount, replay ? "replayed" : "read"));
    }
  }
}
