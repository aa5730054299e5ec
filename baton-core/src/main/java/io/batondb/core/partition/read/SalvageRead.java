package io.batondb.core.partition.read;

import io.batondb.core.common.Responder;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.port.Retention;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import org.jspecify.annotations.Nullable;

/** Answers a {@link SalvageRequest} from the applied rows, without a leader. */
public final class SalvageRead {
  private SalvageRead() {}

  public static void handleRequest(
      ShardContext context, AppliedLog log, SalvageRequest request, Responder responder) {
    validateBound("fromKey", request.fromKey());
    validateBound("toKey", request.toKey());
    StreamHead head = log.getHead();
    Suspension suspension = log.findSuspension();
    if (head.position() == 0
        || log.isMerging()
        || (suspension != null && suspension.isFork() && context.getRole() != Role.ACTIVE)) {
      throw BatonException.conflict(
          "the replica of partition=%d is empty, is merging a snapshot, or has forked from the Active",
          log.getPartition());
    }
    if (mayHaveLostRows(context, log)) {
      throw BatonException.conflict(
          "the replica of partition=%d ends in epoch=%d, and may have rows that are reported as lost",
          log.getPartition(), head.role().epoch());
    }
    Retention visible =
        log.getState().copyHorizons().getVisible(request.tableId(), context.getView());
    long streamMicros = log.getState().getHead().timeMillis() * 1000;
    long nowMicros =
        streamMicros > context.clock().getTimeMicros()
            ? context.clock().requireTimeMicros()
            : context.clock().getTimeMicros();
    var retention =
        Retention.atTime(
            visible.rule(),
            Math.min(streamMicros, nowMicros),
            Math.min(visible.horizon(), nowMicros));
    Responder counted = context.memory().getReads().reserveRead(Limits.MAX_PAGE_BYTES, responder);
    context
        .rowStore()
        .salvagePage(
            log.getKeyspaces().getLive(),
            new SalvageQuery(request.tableId(), request.fromKey(), request.toKey(), retention),
            page ->
                counted.respond(
                    new SalvageRequest.Response(
                        limitVersions(page, nowMicros),
                        head.position(),
                        head.timeMillis(),
                        retention.horizon())));
  }

  /**
   * Rows from the future count as written now, as in a repair of the time. They would otherwise
   * outrank the writes that follow the recovery.
   */
  private static SalvagePage limitVersions(SalvagePage page, long nowMicros) {
    var rows = new RowBlock.Builder();
    for (RowBlock.Reader row = page.rows().createReader(); row.advance(); ) {
      rows.add(
          row.copyKey(), row.copyValue(), Math.min(row.getVersion(RowBlock.NO_VERSION), nowMicros));
    }
    return new SalvagePage(rows.build(), page.gapKey(), page.nextKey());
  }

  /**
   * Returns whether the replica has missed a loss of its own cluster, or ends above the cut of a
   * later report. The former's rows may be ahead of its position, after a crash or in a rewind.
   */
  private static boolean mayHaveLostRows(ShardContext context, AppliedLog log) {
    RoleRecord roles = context.getView().getRoles();
    long epoch = log.getHead().role().epoch();
    if (epoch < roles.retiredLossEpoch()) {
      return true;
    }
    if (roles.isAbandoned(context.getCluster(), epoch)
        && context.getView().findAbandonmentReport() == null) {
      return true;
    }
    return roles.lossEpochs().stream()
        .filter(lossEpoch -> lossEpoch > epoch)
        .map(context.getView()::findLossReport)
        .anyMatch(report -> {
          if (report == null) {
            return true;
          }
          LossReport.Range range = report.partitions().get(log.getPartition());
          return report.cluster().equals(context.getCluster())
              ? range.isAffected()
              : log.getHead().position() > range.cutPosition();
        });
  }

  /** A bound starts with the hash of a partition key. */
  private static void validateBound(String name, byte @Nullable [] key) {
    if (key != null && (key.length < Long.BYTES || key.length > RowRange.MAX_BOUND_BYTES)) {
      throw BatonException.invalid(
          "%s has %d bytes, expected %d to %d",
          name, key.length, Long.BYTES, RowRange.MAX_BOUND_BYTES);
    }
  }
}
