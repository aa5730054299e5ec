package io.batondb.core.control.admin;

import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.AdminAction;
import java.util.List;
import java.util.stream.Stream;

/** The role store's document with the latest administrative actions, oldest first. */
record ActionLog(List<AdminAction> actions) {
  /** Half of the role store's limit for a transaction is left to the other documents. */
  private static final int MAX_BYTES = 192 << 10;

  static ActionLog read(DocumentUpdate update) {
    return update.getVersion(Documents.ACTIONS) == 0
        ? new ActionLog(List.of())
        : update.get(Documents.ACTIONS, ActionLog.class);
  }

  ActionLog appendActions(List<AdminAction> added) {
    ActionLog next =
        new ActionLog(Stream.concat(actions.stream(), added.stream()).toList())
            .keepLatest(Limits.RETAINED_ACTION_COUNT);
    while (Json.encode(next).length > MAX_BYTES) {
      next = next.keepLatest(next.actions.size() * 9 / 10);
    }
    return next;
  }

  ActionLog keepLatest(int count) {
    return new ActionLog(actions.subList(Math.max(0, actions.size() - count), actions.size()));
  }
}
