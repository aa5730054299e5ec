package io.batondb.core.control.admin;

import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.AdminAction;
import java.util.List;
import java.util.stream.Stream;

/**
 * The role store's document with the latest administrative actions, oldest first.
 *
 * @param truncated whether earlier ones have been dropped
 */
record ActionLog(List<AdminAction> actions, boolean truncated) {
  /** Half of the role store's limit for a transaction is left to the other documents. */
  private static final int MAX_BYTES = 192 << 10;

  static ActionLog read(DocumentUpdate update) {
    return update.getVersion(Documents.ACTIONS) == 0
        ? new ActionLog(List.of(), false)
        : update.get(Documents.ACTIONS, ActionLog.class);
  }

  ActionLog appendActions(List<AdminAction> added) {
    ActionLog next =
        new ActionLog(Stream.concat(actions.stream(), added.stream()).toList(), truncated)
            .keepLatest(Limits.RETAINED_ACTION_COUNT);
    while (Json.encode(next).length > MAX_BYTES) {
      next = next.keepLatest(next.actions.size() * 9 / 10);
    }
    return next;
  }

  ActionLog keepLatest(int count) {
    return count >= actions.size()
        ? this
        : new ActionLog(actions.subList(actions.size() - count, actions.size()), true);
  }
}
