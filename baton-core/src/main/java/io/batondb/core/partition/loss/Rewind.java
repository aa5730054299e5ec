package io.batondb.core.partition.loss;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.log.StreamReader;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.CutStateRequest;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition of the old cluster back to the cut. Each key that the tail touched gets the
 * Active's current row, and one last entry installs the Active's state at the cut. The cost follows
 * the tail, not the data. Every step can be repeated, so a new leader starts again.
 *
 * <p>The cursors go back before the first row does. A cluster that is promoted halfway then has no
 * cursor that covers a removed row.
 */
final class Rewind {
  private static final int READ_BYTES = 1 << 20;

  private final AppliedLog log;
  private final StreamTail tail;
  private final Router router;
  private final long cutPosition;
  private final @Nullable StreamReader reader;
  private final NavigableMap<Integer, List<byte[]>> keysByTable = new TreeMap<>();
  private Scheduler.@Nullable Cancellable call;
  private final List<EncodedState> cutPages = new ArrayList<>();
  private long cutChecksum;
  private long stepCount;
  private boolean cursorsReplaced;
  private boolean impossible;
  private boolean closed;

  Rewind(AppliedLog log, StreamTail tail, Router router, long cutPosition) {
    this.log = log;
    this.tail = tail;
    this.router = router;
    this.cutPosition = cutPosition;
    reader = cutPosition < log.getHead().position() ? log.openReader(cutPosition) : null;
  }

  /**
   * Returns whether the tail is not in the log or rows of the cut are reclaimed, so that only a
   * snapshot can replace it.
   */
  boolean isImpossible() {
    return impossible || reader == null || reader.isTruncated();
  }

  /** Returns a number that grows with each read and each response. */
  long getStepCount() {
    return stepCount;
  }

  void advance() {
    if (reader == null
        || isImpossible()
        || closed
        || call != null
        || !tail.canAppend()
        || !tail.hasLocalCapacity()
        || !tail.hasDiskSpace()) {
      return;
    }
    if (!keysByTable.isEmpty() && !cursorsReplaced) {
      fetchCutPage();
    } else if (!keysByTable.isEmpty()) {
      replaceRows(keysByTable.firstKey(), keysByTable.firstEntry().getValue());
    } else if (reader.canRead()) {
      reader.read(
          READ_BYTES,
          records -> {
            stepCount++;
            var seen = new HashSet<Map.Entry<Integer, ByteBuffer>>();
            records.stream()
                .flatMap(record -> record.getBatches().stream())
                .forEach(batch -> {
                  for (RowBlock.Reader row = batch.rows().createReader(); row.advance(); ) {
                    byte[] key = row.copyKey();
                    if (seen.add(Map.entry(batch.tableId(), ByteBuffer.wrap(key)))) {
                      keysByTable.computeIfAbsent(batch.tableId(), _ -> new ArrayList<>()).add(key);
                    }
                  }
                });
            router.getScheduler().execute(this::advance);
          });
    } else if (reader.getPosition() == log.getHead().position()) {
      fetchCutPage();
    }
  }

  private void fetchCutPage() {
    callActive(
        new CutStateRequest(log.getPartition(), cutPages.size()),
        CutStateRequest.Response.class,
        this::receiveCutPage);
  }

  private void replaceRows(int tableId, List<byte[]> pendingKeys) {
    var request =
        new LookupRequest(
            log.getPartition(),
            tableId,
            List.copyOf(
                pendingKeys.subList(0, Math.min(pendingKeys.size(), LookupRequest.MAX_KEYS))));
    callActive(
        request,
        LookupResponse.class,
        response -> {
          var keys = new RowBlock.Builder();
          List<byte[]> returnedKeys = pendingKeys.subList(0, response.keyCount());
          returnedKeys.forEach(key -> keys.add(key, null, RowBlock.NO_VERSION));
          returnedKeys.clear();
          if (pendingKeys.isEmpty()) {
            keysByTable.remove(tableId);
          }
          tail.appendLocal(new LocalCommand.ReplaceRows(tableId, keys.build(), response.rows()));
          advance();
        });
  }

  private void receiveCutPage(CutStateRequest.Response response) {
    byte[] page = response.page();
    impossible = response.pageCount() == 0;
    if (page == null || (!cutPages.isEmpty() && response.checksum() != cutChecksum)) {
      // The Active has another leader.
      cutPages.clear();
      return;
    }
    cutChecksum = response.checksum();
    cutPages.add(EncodedState.splitParts(page));
    if (cutPages.size() < response.pageCount()) {
      advance();
    } else {
      installState(cutPages.stream().reduce(EncodedState.EMPTY, EncodedState::appendParts));
      cutPages.clear();
    }
  }

  private void installState(EncodedState state) {
    PartitionState cutState = PartitionState.decode(state);
    impossible =
        cutState.getHead().position() != cutPosition + 1
            // An Active that has lost its first activation has lost the copied rows too.
            || cutState.getHead().role().epoch() != log.getHead().role().epoch() + 1
            || log.getState().hasReclaimedBeyond(cutState);
    if (impossible) {
      return;
    }
    if (keysByTable.isEmpty()) {
      tail.appendState(state, page -> new LocalCommand.InstallState(false, page));
    } else {
      tail.appendState(state, LocalCommand.ReplaceCursors::new);
      cursorsReplaced = true;
    }
  }

  private <T extends Message> void callActive(
      PartitionRequest request, Class<T> type, Consumer<T> onResponse) {
    call =
        router.call(
            Destination.OWNER_LEADER,
            request,
            type,
            Router.NO_DEADLINE,
            response -> {
              call = null;
              stepCount++;
              if (tail.canAppend()) {
                onResponse.accept(response);
              }
            },
            failure -> call = null);
  }

  void close() {
    closed = true;
    if (call != null) {
      call.cancel();
    }
  }
}
