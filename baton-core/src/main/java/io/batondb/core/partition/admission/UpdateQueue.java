package io.batondb.core.partition.admission;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The conditional and partial writes of one leader that wait for their current rows, and the later
 * writes of their producers. The reads run in parallel, and no other producer waits.
 */
final class UpdateQueue {
  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final Admission admission;
  private final Receiver receiver;
  private final Map<ProducerId, Deque<QueuedWrite>> writesByProducer = new LinkedHashMap<>();

  /** Null while no table has had a recent update. */
  private @Nullable TailRows rows;

  /** Takes the writes that leave the queue. */
  interface Receiver {
    /**
     * Checks the roles again, and admits {@code write} inside this call.
     *
     * @param currentRows one for each update of the write
     */
    void resumeWrite(HeldWrites.Write write, List<CurrentRow> currentRows);

    /** Handles {@code write} as if it had just arrived. */
    void restartWrite(HeldWrites.Write write);

    /** Follows the calls that no request has caused. */
    void requestFlush();
  }

  private final class QueuedWrite implements TailRows.ReadListener {
    final HeldWrites.Write write;
    final List<TailRows.Entry> entries = new ArrayList<>(1);
    @Nullable BatonException failure;

    /** The owner of {@link #entries}. */
    @Nullable TailRows rows;

    QueuedWrite(HeldWrites.Write write) {
      this.write = write;
    }

    boolean isReady() {
      for (TailRows.Entry entry : entries) {
        if (entry.findRow() == null) {
          return failure != null;
        }
      }
      return true;
    }

    @Override
    public void onRead(@Nullable BatonException readFailure) {
      failure = failure != null ? failure : readFailure;
      restartIfOutdated();
      resumeWrites(write.request().batch().producer());
      receiver.requestFlush();
    }
  }

  UpdateQueue(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      Admission admission,
      Receiver receiver) {
    this.context = context;
    this.log = log;
    this.tail = tail;
    this.admission = admission;
    this.receiver = receiver;
  }

  /**
   * Takes {@code write}, whose role check has passed, if it is an update or must follow one.
   * Returns false if the caller must admit it.
   */
  boolean tryAdd(HeldWrites.Write write) {
    Batch batch = write.request().batch();
    boolean isUpdate = !batch.attributes().updates().isEmpty();
    if (!isUpdate
        && (writesByProducer.isEmpty() || !writesByProducer.containsKey(batch.producer()))) {
      return false;
    }
    restartIfOutdated();
    var queued = new QueuedWrite(write);
    try {
      admission.requireMemory(batch);
      if (isUpdate) {
        pinRows(queued);
      }
    } catch (BatonException exception) {
      unpinRows(queued);
      removeUnusedRows(queued);
      write.responder().fail(exception);
      return true;
    }
    context.memory().addPendingBytes(write.estimateBytes());
    writesByProducer.computeIfAbsent(batch.producer(), _ -> new ArrayDeque<>(2)).add(queued);
    resumeWrites(batch.producer());
    return true;
  }

  private void pinRows(QueuedWrite queued) {
    WriteRequest request = queued.write.request();
    Batch batch = request.batch();
    BatchValidator.validate(request, admission.getPolicy(batch), context, tail.getClock());
    if (log.getState().getRepair().running()) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "conditional and partial writes wait while the time of partition=%d is repaired"
              .formatted(log.getPartition()));
    }
    if (rows == null) {
      rows = new TailRows(context, log, tail);
    }
    queued.rows = rows;
    for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
      queued.entries.add(rows.pinEntry(batch.tableId(), row.copyKey(), queued));
    }
  }

  /** Returns the rows of the entries, as far as they are known. */
  private List<CurrentRow> unpinRows(QueuedWrite queued) {
    var currentRows = new ArrayList<CurrentRow>(queued.entries.size());
    for (TailRows.Entry entry : queued.entries) {
      currentRows.add(Objects.requireNonNullElse(entry.findRow(), CurrentRow.NONE));
      Objects.requireNonNull(rows).unpinEntry(entry);
    }
    return currentRows;
  }

  private void removeUnusedRows(QueuedWrite queued) {
    for (TailRows.Entry entry : queued.entries) {
      Objects.requireNonNull(queued.rows).removeIfUnused(entry);
    }
  }

  private void resumeWrites(ProducerId producer) {
    Deque<QueuedWrite> writes = writesByProducer.get(producer);
    while (writes != null && !writes.isEmpty() && writes.getFirst().isReady()) {
      QueuedWrite queued = writes.removeFirst();
      if (writes.isEmpty()) {
        writesByProducer.remove(producer);
      }
      context.memory().addPendingBytes(-queued.write.estimateBytes());
      List<CurrentRow> currentRows = unpinRows(queued);
      if (queued.failure != null) {
        queued.write.responder().fail(queued.failure);
      } else {
        receiver.resumeWrite(queued.write, currentRows);
      }
      removeUnusedRows(queued);
    }
  }

  /** Runs after entries have been applied. */
  void advance() {
    restartIfOutdated();
    if (rows != null) {
      rows.advance();
    }
  }

  void releaseIdleMemory() {
    if (rows != null && rows.removeIdleTables()) {
      restartWrites();
    }
  }

  private void restartIfOutdated() {
    if (rows != null && !rows.isCurrent()) {
      restartWrites();
      receiver.requestFlush();
    }
  }

  /** Discards all rows, and gives every write back to the receiver. */
  void restartWrites() {
    if (rows == null) {
      return;
    }
    rows.close();
    rows = null;
    List<QueuedWrite> writes = writesByProducer.values().stream().flatMap(Deque::stream).toList();
    writesByProducer.clear();
    writes.forEach(queued -> context.memory().addPendingBytes(-queued.write.estimateBytes()));
    writes.forEach(queued -> receiver.restartWrite(queued.write));
  }
}
