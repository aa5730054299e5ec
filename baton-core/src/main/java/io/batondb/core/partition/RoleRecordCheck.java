package io.batondb.core.partition;

import io.batondb.core.metadata.Documents;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Confirms, linearizably and in batches, that a switchover has not promoted the other cluster yet.
 */
public final class RoleRecordCheck {
  private final NodeContext context;
  private List<Waiter> waiters = new ArrayList<>();
  private boolean checking;

  private record Waiter(long epoch, Consumer<Boolean> onResult) {}

  public RoleRecordCheck(NodeContext context) {
    this.context = context;
  }

  /**
   * Reports true if, at some moment after this call, this cluster was ActiveToStandby at exactly
   * {@code epoch}.
   */
  void confirmFenced(long epoch, Consumer<Boolean> onResult) {
    waiters.add(new Waiter(epoch, onResult));
    startCheck();
  }

  private void startCheck() {
    if (checking || waiters.isEmpty()) {
      return;
    }
    checking = true;
    List<Waiter> batch = waiters;
    waiters = new ArrayList<>();
    RoleRecord roles = context.metadata().getRoles();
    context
        .environment()
        .roleStore()
        .commit(
            List.of(new RoleStore.Check(Documents.ROLES, roles.version())),
            outcome -> {
              checking = false;
              boolean fenced =
                  outcome == RoleStore.Outcome.COMMITTED
                      && roles.getRole(context.getCluster()) == Role.ACTIVE_TO_STANDBY;
              batch.forEach(
                  waiter -> waiter.onResult().accept(fenced && waiter.epoch() == roles.epoch()));
              startCheck();
            });
  }
}
