package io.batondb.verification.simulation.workload;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.TreeMap;

/**
 * Like {@code baton verify}: appends a checkpoint, and requires the same contents there from every
 * replica that answers.
 */
final class CheckpointWorkload extends Workload {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Router router;

  CheckpointWorkload(WorkloadContext context, Machine machine) {
    super(context, machine);
    router = context.target().startRouter(getProcess(), null);
  }

  @Override
  void startRequest() {
    int partition = events.getRandom().nextInt(context.target().getPartitionCount());
    pendingCount++;
    RoleRecord roles = context.target().getRoles();
    router.callWithView(
        Destination.OWNER_LEADER,
        view -> new CheckpointRequest(partition, view.roles().epoch()),
        WriteResponse.class,
        router.computeDeadline(TIMEOUT),
        response -> {
          pendingCount--;
          compareReplicas(response.receipt(), roles);
        },
        failure -> {
          pendingCount--;
          requireRetryable(failure);
        });
  }

  /**
   * An Offline cluster is not consistent, and after a failover a position may name two checkpoints.
   */
  private void compareReplicas(Receipt checkpoint, RoleRecord roles) {
    var request =
        new CheckpointRead(
            checkpoint.partition(),
            checkpoint.position(),
            context.tableId(),
            RowRange.ALL,
            Limits.MAX_PAGE_ROWS,
            false,
            true);
    // A request that has waited through a failover has its checkpoint under other roles.
    String offlineCluster =
        context.target().hasFailoverSince(roles.epoch())
            ? context.target().findOfflineCluster()
            : null;
    var digestsByServer = new TreeMap<String, Long>();
    for (String cluster : context.target().getClusters()) {
      for (SimulatedServer server : context.target().getReplicas(cluster, checkpoint.partition())) {
        router.call(
            new Destination.Server(server.getInfo().id()),
            request,
            CheckpointPage.class,
            router.computeDeadline(TIMEOUT),
            page -> {
              if (roles.getRole(cluster) != Role.OFFLINE
                  && !cluster.equals(offlineCluster)
                  && !mayHaveOtherStream(cluster, checkpoint, roles.epoch())) {
                digestsByServer.put(server.toString(), page.digest());
              }
              if (digestsByServer.values().stream().distinct().count() > 1) {
                throw new AssertionError(
                    "P9: the replicas differ at checkpoint=%s: %s"
                        .formatted(checkpoint, digestsByServer));
              }
            },
            // A replica may be down, or may have lost its snapshot in a restart.
            _ -> {});
      }
    }
  }

  private boolean mayHaveOtherStream(String cluster, Receipt checkpoint, long requestEpoch) {
    SimulatedPair pair = context.target();
    return pair.mayBeLost(checkpoint)
        || (pair.hasFailoverSince(requestEpoch) && cluster.equals(pair.findOfflineCluster()));
  }
}
