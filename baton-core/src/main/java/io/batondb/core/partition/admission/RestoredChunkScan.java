package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.LostBatch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pages through one partition's loss export, and finds the chunks whose rows the table has. */
final class RestoredChunkScan {
  /** A replay lowers a version by up to 2, and by 1 more after each failover that loses the row. */
  private static final long MAX_VERSION_DECREASE = Limits.RETAINED_LOSS_REPORT_COUNT + 2;

  private final ShardContext context;
  private final BiConsumer<PartitionRequest, Responder> dispatchRequest;
  private final SkipRequest request;
  private final Responder failureResponder;
  private final Map<ByteBuffer, ExportedChunk> chunksByExportKey = new HashMap<>();
  private final Map<LostBatch, Integer> restoredCounts = new HashMap<>();

  /** The versions of missing rows from a row store, which may belong to any chunk of a load. */
  private final Set<Long> blockedVersions = new HashSet<>();

  private record ExportedChunk(LostBatch batch, int rowCount) {}

  private record StoredRow(long version, long position, byte @Nullable [] value) {}

  RestoredChunkScan(
      ShardContext context,
      BiConsumer<PartitionRequest, Responder> dispatchRequest,
      SkipRequest request,
      Responder failureResponder) {
    this.context = context;
    this.dispatchRequest = dispatchRequest;
    this.request = request;
    this.failureResponder = failureResponder;
  }

  /** Passes the export keys of the restored chunks to {@code onChunks}, unless a read fails. */
  void start(Consumer<Set<ByteBuffer>> onChunks) {
    readPage(
        RowRange.ALL,
        () -> {
          chunksByExportKey
              .values()
              .removeIf(chunk ->
                  restoredCounts.getOrDefault(chunk.batch(), 0) < chunk.rowCount()
                      || blockedVersions.contains(chunk.batch().version()));
          onChunks.accept(new HashSet<>(chunksByExportKey.keySet()));
        });
  }

  private void readPage(RowRange keys, Runnable onFinished) {
    callReplica(
        new ReadRequest(
            request.partition(),
            request.catalogVersion(),
            request.exportTableId(),
            Consistency.STRONG,
            keys,
            LookupRequest.MAX_KEYS),
        ReadResponse.class,
        response -> {
          var rows = new ArrayList<LostRow>();
          for (RowBlock.Reader row = response.page().rows().createReader(); row.advance(); ) {
            rows.add(LostRow.decode(row));
          }
          rows.forEach(this::addChunk);
          byte[] lastKey = response.page().lastKey();
          lookUpKeys(
              groupByKey(rows),
              lastKey == null ? onFinished : () -> readPage(keys.resumeAfter(lastKey), onFinished));
        });
  }

  private void addChunk(LostRow row) {
    if (row.chunk() != null) {
      chunksByExportKey.put(
          ByteBuffer.wrap(row.getExportKey()),
          new ExportedChunk(row.getBatch(), row.chunk().rowCount()));
    }
  }

  /** Returns the mutations of each key that a load may have written, sorted by table. */
  private List<List<LostRow>> groupByKey(List<LostRow> rows) {
    var groups = new ArrayList<List<LostRow>>();
    for (LostRow row : rows.stream().filter(LostRow::isMutation).toList()) {
      LostRow previous = groups.isEmpty() ? null : groups.getLast().getLast();
      if (previous == null
          || previous.tableId() != row.tableId()
          || !Arrays.equals(previous.key(), row.key())) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(row);
    }
    return groups.stream()
        .filter(group -> group.stream().anyMatch(RestoredChunkScan::mayBeOfLoad))
        .filter(group -> context.getView().getCatalog().findTable(getTableId(group)) != null)
        .sorted(Comparator.comparingInt(RestoredChunkScan::getTableId))
        .toList();
  }

  private static int getTableId(List<LostRow> group) {
    return group.getFirst().tableId();
  }

  private static boolean mayBeOfLoad(LostRow row) {
    return !row.isRangeDelete() && (row.kind() == ProducerId.Kind.LOAD || row.hasUnknownProducer());
  }

  private void lookUpKeys(List<List<LostRow>> groups, Runnable onFinished) {
    if (groups.isEmpty()) {
      onFinished.run();
      return;
    }
    int tableId = getTableId(groups.getFirst());
    List<byte[]> keys =
        groups.stream()
            .takeWhile(group -> getTableId(group) == tableId)
            .map(group -> group.getFirst().key())
            .toList();
    callReplica(
        new LookupRequest(request.partition(), tableId, keys, /* appliesRangeDeletes= */ true),
        LookupResponse.class,
        response -> {
          compareRows(groups.subList(0, response.keyCount()), response);
          lookUpKeys(groups.subList(response.keyCount(), groups.size()), onFinished);
        });
  }

  private void compareRows(List<List<LostRow>> groups, LookupResponse response) {
    LossReport report =
        context.getView().findLossReport(LostRow.getExportEpoch(request.exportTableId()));
    if (report == null) {
      throw BatonException.invalid("exportTableId=%d has no report", request.exportTableId());
    }
    LossReport.Range range = report.partitions().get(request.partition());
    Iterator<Long> positions = response.rowPositions().iterator();
    RowBlock.Reader reader = response.rows().createReader();
    boolean hasRow = reader.advance();
    for (List<LostRow> group : groups) {
      StoredRow stored = null;
      if (hasRow && Arrays.equals(reader.copyKey(), group.getFirst().key())) {
        stored =
            new StoredRow(
                reader.getVersion(RowBlock.NO_VERSION), positions.next(), reader.copyValue());
        hasRow = reader.advance();
      }
      for (LostRow row : group.stream().filter(RestoredChunkScan::mayBeOfLoad).toList()) {
        long version =
            Math.min(
                Math.min(row.version(), range.activationVersion()),
                response.repairVersion() > 0 ? response.repairVersion() : Long.MAX_VALUE);
        long minVersion = version - MAX_VERSION_DECREASE;
        // A replay leaves out a row below the horizon, and one that a lost repair has unordered.
        if (minVersion < response.horizon()
            || row.repair() != null
            || (stored == null && group.stream().anyMatch(this::hasExpired))
            || (stored != null
                && stored.version() >= minVersion
                && isCurrent(stored, row, group, range))) {
          restoredCounts.merge(row.getBatch(), 1, Integer::sum);
        } else if (row.hasUnknownProducer()) {
          blockedVersions.add(row.version());
        }
      }
    }
  }

  /** An earlier chunk of the load has the same version, but precedes the cut. */
  private static boolean isCurrent(
      StoredRow stored, LostRow row, List<LostRow> group, LossReport.Range range) {
    return stored.version() > row.version()
        || stored.position() == 0
        || stored.position() > range.cutPosition()
        || group.stream().anyMatch(lost -> Arrays.equals(lost.value(), stored.value()));
  }

  private boolean hasExpired(LostRow row) {
    ExpiryRule rule = context.getView().findExpiryRule(row.tableId());
    byte[] value = Objects.requireNonNullElse(row.value(), new byte[0]);
    return rule != null
        && rule.getExpiryMicros(row.version(), row.key(), 0, value, 0, value.length)
            <= rule.shiftTime(context.getTimeMillis() * 1000);
  }

  private <T extends Message> void callReplica(
      PartitionRequest read, Class<T> responseType, Consumer<T> onResponse) {
    Consumer<Message> receiver =
        response -> {
          if (responseType.isInstance(response)) {
            // A new task bounds the stack, and lets other requests run between the pages.
            context
                .scheduler()
                .execute(() -> runStep(() -> onResponse.accept(responseType.cast(response))));
          } else {
            failureResponder.respond(response);
          }
        };
    runStep(() -> dispatchRequest.accept(read, new Responder(receiver, failureResponder.views())));
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (BatonException exception) {
      failureResponder.fail(exception);
    }
  }
}
