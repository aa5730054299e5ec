package io.batondb.core.partition.read;

import io.batondb.core.common.Responder;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.SalvageRequest;

/** Answers a {@link SalvageRequest} from the applied rows, without a leader. */
public final class SalvageRead {
  /** A bound has a hash before its row key, and the search for the end of a gap extends it. */
  private static final int MAX_BOUND_BYTES = 2 * Limits.MAX_KEY_BYTES;

  private SalvageRead() {}

  public static void handleRequest(
      ShardContext context, AppliedLog log, SalvageRequest request, Responder responder) {
    if (request.fromKey().length < Long.BYTES || request.fromKey().length > MAX_BOUND_BYTES) {
      throw BatonException.invalid(
          "fromKey has %d bytes, expected %d to %d",
          request.fromKey().length, Long.BYTES, MAX_BOUND_BYTES);
    }
    StreamHead head = log.getHead();
    Suspension suspension = log.findSuspension();
    if (head.position() == 0
        || log.isMerging()
        || (suspension != null && suspension.isFork() && context.getRole() != Role.ACTIVE)) {
      throw BatonException.conflict(
          "the replica of partition=%d is empty, is merging a snapshot, or has forked from the Active",
          log.getPartition());
    }
    context
        .rowStore()
        .salvagePage(
            log.getKeyspaces().getLive(),
            new SalvageQuery(
                request.tableId(),
                request.fromKey(),
                request.toKey(),
                log.getState().copyHorizons().getVisible(request.tableId(), context.getView())),
            page ->
                responder.respond(
                    new SalvageRequest.Response(page, head.position(), head.timeMillis())));
  }
}
