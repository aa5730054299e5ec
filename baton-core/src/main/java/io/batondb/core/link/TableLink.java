package io.batondb.core.link;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.log.StreamReader;
import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.PartitionWrite;
import io.batondb.protocol.routing.ProducerPipeline;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowMapper;
import io.batondb.protocol.schema.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes one table's rows from one source partition to the Active of the target. A batch's sequence
 * is the source position that it reaches, so the target's cursors say where to continue, whichever
 * leader or cluster sent or received.
 */
final class TableLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableLink.class);
  private static final int READ_BYTES = 1 << 20;
  private static final long WINDOW_BYTES = 2 << 20;
  private static final long ADVANCE_INTERVAL_MILLIS = 5000;
  private static final long ERROR_RETRY_MILLIS = 1000;

  private final NodeContext context;
  private final AppliedLog log;
  private final Router router;
  private final PairView targetView;
  private final Table source;
  private final Table target;
  private final ProducerId producer;
  private final CursorScan activeScan;
  private final CursorScan standbyScan;
  private List<TargetPartition> partitions = List.of();
  private @Nullable StreamReader reader;

  /**
   * Whether the last read stopped short of the end. Otherwise new rows wait for the next tick, so
   * that batches form.
   */
  private boolean behind;

  private long readTimeMillis;
  private long replicatedPosition;
  private long advancedAtNanos;
  private long failedAtNanos;
  private @Nullable String error;

  TableLink(NodeContext context, AppliedLog log, Router router, Table source, Table target) {
    this.context = context;
    this.log = log;
    this.router = router;
    this.source = source;
    this.target = target;
    targetView = Objects.requireNonNull(router.getView());
    producer =
        ProducerId.forInboundLink(
            context.metadata().getRoles().pairId(), log.getPartition(), source.id(), target.id());
    activeScan = new CursorScan(router, producer);
    standbyScan = new CursorScan(router, producer);
    advancedAtNanos = context.getNanoTime();
  }

  void tick() {
    if (context.getElapsedMillis(advancedAtNanos) >= ADVANCE_INTERVAL_MILLIS) {
      advancedAtNanos = context.getNanoTime();
      readReplicatedPosition();
      if (reader != null) {
        sendRanges(reader.getPosition(), true);
      }
    }
    if (reader != null) {
      readRows();
    } else if (context.getRole() == Role.ACTIVE
        && !activeScan.isRunning()
        && (error == null || context.getElapsedMillis(failedAtNanos) >= ERROR_RETRY_MILLIS)) {
      activeScan.start(Destination.OWNER_LEADER, Consistency.STRONG, this::resumeAt);
    }
  }

  /**
   * A forced failover of the target may lose what only its Active has, so the Standby's cursors
   * release the log.
   */
  private void readReplicatedPosition() {
    String owner = targetView.roles().getOwner();
    String cluster = Objects.requireNonNullElse(targetView.roles().getPeer(owner), owner);
    if (!standbyScan.isRunning()) {
      standbyScan.start(
          new Destination.Leader(cluster),
          Consistency.STALE,
          cursors -> replicatedPosition = getMinimum(cursors));
    }
  }

  private static long getMinimum(long[] cursors) {
    return Arrays.stream(cursors).min().orElseThrow();
  }

  private void resumeAt(long[] cursors) {
    long position = Math.max(getMinimum(cursors), getPositionBeforeFirstRow());
    reader = log.openReader(position);
    if (reader == null) {
      fail("the rows after position=%d are no longer in the log".formatted(position));
      return;
    }
    partitions =
        IntStream.range(0, cursors.length)
            .mapToObj(partition ->
                new TargetPartition(
                    ProducerPipeline.forProducer(
                        router, partition, producer, WINDOW_BYTES, cursor -> stopSending()),
                    cursors[partition],
                    this::createWrite,
                    failure -> fail(failure.getMessage())))
            .toList();
    readRows();
  }

  /**
   * A range without rows tells the target how far the link has come, so that its horizon can
   * follow.
   */
  private PartitionWrite createWrite(RowBlock rows) {
    long version = rows.rowCount() == 0 ? readTimeMillis * 1000 : 0;
    return new PartitionWrite(
        target.id(), targetView.catalog().version(), rows, version, 0, PartitionWrite.ANY_EPOCH);
  }

  private long getPositionBeforeFirstRow() {
    long firstPosition = log.getState().getFirstPosition(source.id());
    return firstPosition == 0 ? log.getHead().position() : firstPosition - 1;
  }

  /** Reads one batch of records. An acknowledgement or the next tick continues. */
  private void readRows() {
    StreamReader current = reader;
    if (current == null
        || !current.canRead()
        || partitions.stream().anyMatch(TargetPartition::hasUnsentRanges)) {
      return;
    }
    long endPosition = log.getHead().position();
    current.read(
        READ_BYTES,
        records -> {
          if (!current.equals(reader)) {
            return;
          }
          try {
            var mapper = new RowMapper(source.schema(), target.schema());
            records.forEach(record ->
                record.forEachBatch((batch, position) -> addRows(mapper, batch, position)));
          } catch (BatonException exception) {
            fail(exception.getMessage());
            return;
          }
          if (current.isTruncated()) {
            stopSending();
          } else {
            records.forEach(record -> readTimeMillis = record.getTimeMillis());
            sendRanges(current.getPosition(), false);
            behind = current.getPosition() < endPosition;
            if (behind) {
              context.getScheduler().execute(this::readRows);
            }
          }
        });
  }

  private void addRows(RowMapper mapper, Batch batch, long firstPosition) {
    RowBlock.Reader row = batch.rows().createReader();
    Consumer<RowBlock.Builder> writeRow =
        rows -> mapper.addMapped(batch.rows().data(), row, row.getVersion(batch.version()), rows);
    for (long position = firstPosition;
        batch.tableId() == source.id() && row.advance();
        position++) {
      partitions
          .get(RowKeys.getPartition(batch.rows().data(), row.getKeyOffset(), partitions.size()))
          .addRow(position, writeRow);
    }
  }

  private void sendRanges(long position, boolean advanceIdle) {
    for (TargetPartition partition : partitions) {
      partition.endRange(position, advanceIdle);
      partition.sendRanges(() -> {
        error = null;
        if (behind) {
          readRows();
        }
      });
    }
  }

  private void fail(String cause) {
    String message =
        "table=%s, partition=%d: %s".formatted(source.name(), log.getPartition(), cause);
    if (!message.equals(error)) {
      LOGGER.warn("an inbound link has stalled at {}", message);
    }
    error = message;
    failedAtNanos = context.getNanoTime();
    stopSending();
  }

  /** Forgets everything in flight. The next tick reads the cursors again. */
  private void stopSending() {
    partitions.forEach(TargetPartition::close);
    partitions = List.of();
    reader = null;
  }

  long getReleasedPosition() {
    return Math.max(replicatedPosition, getPositionBeforeFirstRow());
  }

  PairStatus.LinkStatus getStatus(String linkName) {
    Long pendingPositions =
        reader == null
            ? null
            : log.getHead().position()
                - partitions.stream()
                    .mapToLong(TargetPartition::getConfirmedPosition)
                    .reduce(Math.min(reader.getPosition(), log.getHead().position()), Math::min);
    return new PairStatus.LinkStatus(
        linkName, pendingPositions, error == null ? List.of() : List.of(error));
  }

  void close() {
    stopSending();
    activeScan.cancel();
    standbyScan.cancel();
  }
}
