package io.batondb.cli.load;

import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.SalvageLine;
import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes salvaged rows and deletes with their own versions, which only a producer of kind INBOUND
 * can. The versions make a second run harmless, so it keeps no record of its progress. After a
 * failover or a recovery it sends nothing more, and a new one must start from the first line.
 */
final class SalvageRestorer {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final PairSession session;
  private final LoadTable table;
  private final double rowsPerSecond;
  private final long lossEpoch;
  private final ProducerId producer =
      new ProducerId(
          ProducerId.Kind.INBOUND,
          ThreadLocalRandom.current().nextLong(),
          ThreadLocalRandom.current().nextLong());
  private final Map<Integer, Long> sequencesByPartition = new HashMap<>();

  /** The lines of {@link #partition} that have not been sent. */
  private final List<SalvageLine> pendingLines = new ArrayList<>();

  private int partition;
  private int pendingBytes;

  SalvageRestorer(PairSession session, LoadTable table, double rowsPerSecond)
      throws InterruptedException {
    lossEpoch = session.getView().roles().getLastLossEpoch();
    this.session = session;
    this.table = table;
    this.rowsPerSecond = rowsPerSecond;
  }

  /** Returns whether a loss report has begun since this restorer's start. */
  boolean mayHaveLostBatches() throws InterruptedException {
    return hasLaterLoss(session.getView());
  }

  private boolean hasLaterLoss(PairView view) {
    return view.roles().getLastLossEpoch() != lossEpoch;
  }

  void addLine(SalvageLine line) throws InterruptedException {
    int linePartition = RowKeys.getPartition(line.key(), 0, table.partitionCount());
    if (linePartition != partition
        || pendingBytes >= MAX_BATCH_BYTES
        || pendingLines.size() >= Math.min(LookupRequest.MAX_KEYS, rowsPerSecond)) {
      sendPendingLines();
    }
    partition = linePartition;
    pendingLines.add(line);
    pendingBytes += line.key().length + (line.value() == null ? 0 : line.value().length);
  }

  /**
   * Returns once the Active has saved every line that was added, or {@link #mayHaveLostBatches}.
   */
  void sendPendingLines() throws InterruptedException {
    if (!pendingLines.isEmpty() && !mayHaveLostBatches()) {
      sendBatch();
    }
    pendingLines.clear();
    pendingBytes = 0;
  }

  /** After a loss, the batch could get SEQUENCE_GAP until its deadline, so a ping replaces it. */
  private void sendBatch() throws InterruptedException {
    long endNanos = System.nanoTime() + (long) (pendingLines.size() * 1e9 / rowsPerSecond);
    long previous = sequencesByPartition.getOrDefault(partition, 0L);
    var batch =
        new Batch(producer, previous, previous + 1, previous, table.table().id(), selectRows());
    int target = partition;
    PairSession.await(
        session.send(
            Destination.OWNER_LEADER,
            view ->
                hasLaterLoss(view)
                    ? new Ping()
                    : new WriteRequest(target, view.roles().epoch(), table.catalogVersion(), batch),
            Message.class,
            session.getTimeout()));
    sequencesByPartition.put(partition, batch.sequence());
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
  }

  /**
   * Omits each line whose key is stored at its version already. A later position wins that tie, so
   * it would replace a later chunk of the same load, which was sent again after the recovery.
   */
  private RowBlock selectRows() throws InterruptedException {
    List<byte[]> keys = pendingLines.stream().map(SalvageLine::key).toList();
    Map<ByteBuffer, Long> storedVersions = new HashMap<>();
    for (int index = 0; index < keys.size(); ) {
      LookupResponse response =
          session.call(
              Destination.OWNER_LEADER,
              new LookupRequest(partition, table.table().id(), keys.subList(index, keys.size())),
              LookupResponse.class);
      for (RowBlock.Reader row = response.rows().createReader(); row.advance(); ) {
        storedVersions.put(ByteBuffer.wrap(row.copyKey()), row.getVersion(RowBlock.NO_VERSION));
      }
      index += response.keyCount();
    }
    var rows = new RowBlock.Builder();
    pendingLines.stream()
        .filter(
            line -> line.version() > storedVersions.getOrDefault(ByteBuffer.wrap(line.key()), 0L))
        .forEach(line -> rows.add(line.key(), line.value(), line.version()));
    return rows.build();
  }

  /**
   * Waits until the Standby has every batch, for at most {@code timeout} for each partition.
   *
   * @return whether it has, or null for a single cluster; unspecified if {@link
   *     #mayHaveLostBatches}
   */
  @Nullable Boolean awaitStandby(Duration timeout) throws IOException, InterruptedException {
    RoleRecord roles = session.getView().roles();
    String standby = roles.getPeer(roles.getOwner());
    if (standby == null) {
      return null;
    }
    for (Map.Entry<Integer, Long> sent : sequencesByPartition.entrySet()) {
      if (roles.getRole(standby) == Role.OFFLINE
          || !Polling.waitUntil(
              timeout,
              () ->
                  mayHaveLostBatches()
                      || fetchSequence(standby, sent.getKey(), timeout) >= sent.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Returns 0 if {@code cluster} does not answer. */
  private long fetchSequence(String cluster, int cursorPartition, Duration timeout)
      throws InterruptedException {
    var request = new CursorRequest(cursorPartition, producer, Consistency.STALE);
    try {
      return PairSession.await(
              session.send(
                  new Destination.Leader(cluster), _ -> request, CursorResponse.class, timeout))
          .sequence();
    } catch (BatonException _) {
      return 0;
    }
  }
}
