package io.batondb.core.loss;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.PartitionWrite;
import io.batondb.protocol.routing.ProducerPipeline;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowBlock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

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
  private boolean failed;

  /** Receives the rows and then one outcome. */
  public interface Listener {
    /** In a replay, the rows that are {@link MarkedRow#isReplayable} have been saved. */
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
      new PartitionScan(catalog, startedPartitionCount++).readNextPage();
    }
  }

  private void failScan(BatonException exception) {
    if (!failed) {
      failed = true;
      listener.onFailure(exception);
    }
  }

  private final class PartitionScan {
    private final Catalog catalog;
    private final LossReader reader;
    private final ProducerPipeline pipeline;
    private long sequence;

    PartitionScan(Catalog catalog, int partition) {
      this.catalog = catalog;
      reader =
          new LossReader(
              router,
              catalog,
              report,
              partition,
              Objects.requireNonNull(streamTimesByPartition.get(partition)),
              timeout,
              LossScan.this::failScan);
      RandomGenerator random = router.getScheduler().getRandom();
      var producer = new ProducerId(ProducerId.Kind.INBOUND, random.nextLong(), random.nextLong());
      pipeline =
          ProducerPipeline.forProducer(
              router,
              partition,
              producer,
              Long.MAX_VALUE,
              cursor ->
                  failScan(
                      new BatonException(
                          ErrorCode.SEQUENCE_GAP,
                          "another failover has lost replayed rows of partition=%d; run the replay again"
                              .formatted(partition))));
    }

    void readNextPage() {
      if (reader.hasNextPage()) {
        reader.readPage(rows -> writeRows(encodeMissingRows(rows), rows));
      } else if (++finishedPartitionCount == report.partitions().size()) {
        listener.onCompleted();
      } else {
        startNextPartition(catalog);
      }
    }

    private Iterator<PartitionWrite> encodeMissingRows(List<MarkedRow> rows) {
      var blocksByTable = new TreeMap<Integer, RowBlock.Builder>();
      rows.stream()
          .filter(marked -> replay && marked.isReplayable())
          .map(MarkedRow::row)
          .forEach(row ->
              blocksByTable
                  .computeIfAbsent(row.tableId(), _ -> new RowBlock.Builder())
                  .add(row.key(), row.value(), reader.getReplayVersion(row)));
      return blocksByTable.entrySet().stream()
          .map(block ->
              new PartitionWrite(block.getKey(), catalog.version(), block.getValue().build()))
          .iterator();
    }

    private void writeRows(Iterator<PartitionWrite> writes, List<MarkedRow> rows) {
      if (failed) {
        return;
      }
      if (writes.hasNext()) {
        sequence++;
        pipeline.submit(
            sequence - 1,
            sequence,
            writes.next(),
            router.computeDeadline(timeout),
            _ -> writeRows(writes, rows),
            LossScan.this::failScan);
      } else {
        listener.onRows(rows);
        readNextPage();
      }
    }
  }
}
