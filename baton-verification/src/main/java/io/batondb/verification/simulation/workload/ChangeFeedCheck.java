package io.batondb.verification.simulation.workload;

import io.batondb.client.ChangeOptions;
import io.batondb.client.ClientCore;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A consumer gets exactly the surviving writes of each partition, in order. If its cursor cannot
 * continue, it has got a prefix of them, and an error whose cause has occurred.
 */
final class ChangeFeedCheck {
  /** Longer than the interval of the Standby's progress reports. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Deployment deployment;
  private final SimulatedPair pair;
  private final RowTimeline timeline;
  private final int tableId;
  private final ChangeConsumer consumer;
  private boolean hasBeenOffline;

  /** Call it before the first write to {@code table}. */
  ChangeFeedCheck(Deployment deployment, Table table) {
    this.deployment = deployment;
    pair = deployment.getPair();
    tableId = table.id();
    timeline = new RowTimeline(pair);
    Router router =
        pair.startRouter(deployment.addClientMachine("consumer", "office").startProcess(), null);
    consumer =
        new ChangeConsumer(
            deployment.getEvents(),
            router,
            new ClientCore(router, ChangeConsumer.SETTINGS.timeout()),
            table.name(),
            ChangeOptions.DEFAULT);
    pair.addRoleObserver((previous, _) -> hasBeenOffline |= isActiveAlone(previous));
  }

  private static boolean isActiveAlone(RoleRecord roles) {
    return roles.getActive() != null && roles.roles().containsValue(Role.OFFLINE);
  }

  /**
   * Call it after the last write. The feed shows only what the Standby has, so it waits for that.
   */
  CompletableFuture<?> verifyChanges(Set<Integer> exemptPartitions) {
    List<Long> positions =
        IntStream.range(0, pair.getPartitionCount())
            .mapToObj(partition -> getPosition(pair.getRoles().getOwner(), partition))
            .toList();
    var replicated = new CompletableFuture<Boolean>();
    pollReplicas(positions, replicated);
    return replicated
        .thenCompose(_ -> consumer.catchUp())
        .thenRun(() -> compareChanges(exemptPartitions));
  }

  private long getPosition(String cluster, int partition) {
    return pair.streamAppliedLogs(cluster, partition)
        .mapToLong(log -> log.getHead().position())
        .reduce(0, Math::max);
  }

  private void pollReplicas(List<Long> positions, CompletableFuture<Boolean> replicated) {
    boolean hasAll =
        pair.getClusters().stream()
            .allMatch(cluster ->
                IntStream.range(0, positions.size())
                    .allMatch(
                        partition -> getPosition(cluster, partition) >= positions.get(partition)));
    deployment
        .getEvents()
        .schedule(
            POLL_INTERVAL,
            hasAll ? () -> replicated.complete(true) : () -> pollReplicas(positions, replicated));
  }

  private void compareChanges(Set<Integer> exemptPartitions) {
    consumer.stop();
    Throwable failure = consumer.findFailure();
    String message = failure == null ? "" : String.valueOf(failure.getMessage());
    deployment.getEvents().logEvent("the change feed has ended with failure=" + failure);
    // Only these can lose a write that the feed has shown.
    boolean mayLoseShownWrite =
        hasBeenOffline
            || pair.getRoles().recoveryVersion() > 0
            || pair.getClusters().stream().flatMap(pair::streamRestores).findAny().isPresent();
    if (failure != null
        && !message.contains("no replica has changes before")
        && !(mayLoseShownWrite && message.contains("is not in the stream"))) {
      throw new AssertionError("the change feed has an unexpected failure=" + message, failure);
    }
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      if (!exemptPartitions.contains(partition)) {
        verifyPartition(partition, failure != null, mayLoseShownWrite);
      }
    }
  }

  private void verifyPartition(int partition, boolean hasFailed, boolean mayLoseShownWrite) {
    List<String> expected = timeline.listChanges(tableId, other -> other == partition);
    List<String> shown =
        ChangeConsumer.describeChanges(
            consumer.getChanges().stream()
                .filter(change -> change.partition() == partition)
                .toList());
    int sharedCount = 0;
    while (sharedCount < Math.min(shown.size(), expected.size())
        && shown.get(sharedCount).equals(expected.get(sharedCount))) {
      sharedCount++;
    }
    List<String> extra = shown.subList(sharedCount, shown.size());
    List<String> missing = expected.subList(sharedCount, expected.size());
    boolean endsWithLostWrites =
        hasFailed && mayLoseShownWrite && Collections.disjoint(extra, Set.copyOf(expected));
    if ((!extra.isEmpty() && !endsWithLostWrites) || (!missing.isEmpty() && !hasFailed)) {
      throw new AssertionError(
          "after changeCount=%d, the change feed continues with %s, and the stream with %s"
              .formatted(sharedCount, extra.stream().findFirst(), missing.stream().findFirst()));
    }
  }
}
