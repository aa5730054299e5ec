package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the results of past role changes, each of which names the one before it. It runs on the
 * router's thread.
 */
public final class RoleHistory {
  private final Router router;
  private final int limit;
  private final LongSupplier deadlines;
  private final List<RoleChange> changes = new ArrayList<>();
  private final CompletableFuture<List<RoleChange>> result = new CompletableFuture<>();

  private RoleHistory(Router router, int limit, LongSupplier deadlines) {
    this.router = router;
    this.limit = Math.min(limit, Limits.RETAINED_ROLE_CHANGE_COUNT);
    this.deadlines = deadlines;
  }

  /**
   * Returns at most {@code limit} of the role changes up to {@code roles}, the newest first.
   *
   * @param deadlines gives the deadline of each request
   */
  public static CompletableFuture<List<RoleChange>> fetchChanges(
      Router router, RoleRecord roles, int limit, LongSupplier deadlines) {
    var history = new RoleHistory(router, limit, deadlines);
    history.fetchChange(roles.lastTransitionId());
    return history.result;
  }

  private void fetchChange(@Nullable String id) {
    if (id == null || changes.size() == limit) {
      result.complete(changes);
      return;
    }
    router.call(
        Destination.ANY_SERVER,
        new AdminRequest.AwaitTransition(id),
        AdminRequest.TransitionResponse.class,
        deadlines.getAsLong(),
        response -> addChange(id, response),
        result::completeExceptionally);
  }

  private void addChange(String id, AdminRequest.TransitionResponse response) {
    RoleChange change = response.result();
    if (response.absent()) {
      result.complete(changes);
    } else if (change == null) {
      result.completeExceptionally(
          new BatonException(
              ErrorCode.UNAVAILABLE, "the role store has not returned role change id=" + id));
    } else {
      changes.add(change);
      fetchChange(change.previousId());
    }
  }
}
