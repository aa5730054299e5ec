package io.batondb.core.partition.read;

import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Confirms, linearizably and in batches, that a switchover has not promoted the other cluster yet.
 */
public final class RoleRecordCheck {
  private final ShardContext context;
  private List<Waiter> waiters = new ArrayList<>();
  private boolean checking;

  private record Waiter(long epoch, Consumer<Boolean> onResult) {}

  public RoleRecordCheck(ShardContext context) {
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
    RoleRecord roles = context.getView().getRoles();
    context
        .documents()
        .confirmRoleVersion(
            roles.version(),
            confirmed -> {
              checking = false;
              boolean fenced =
                  confirmed && roles.getRole(context.getCluster()) == Role.ACTIVE_TO_STANDBY;
              batch.forEach(
                  waiter -> waiter.onResult().accept(fenced && waiter.epoch() == roles.epoch()));
              startCheck();
            });
  }
}
