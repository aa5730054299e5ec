package io.batondb.verification.simulation.workload;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.ErrorCode;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Many short-lived clients, as after redeployments. None closes. Some write again after a while,
 * when their cursors may have been released.
 */
public final class ChurnWorkload extends Workload {
  private static final int MAX_PENDING_COUNT = 48;
  private static final double RETURN_PROBABILITY = 0.2;

  private record Client(ProducerPipeline pipeline, Writer writer, RowKey key) {}

  private final Router router;
  private final Duration timeout;
  private final List<Client> clients = new ArrayList<>();

  ChurnWorkload(WorkloadContext context, Machine machine, Duration timeout) {
    super(context, machine);
    this.timeout = timeout;
    router = context.target().startRouter(getProcess(), null);
  }

  public int getClientCount() {
    return clients.size();
  }

  @Override
  void startRequest() {
    if (pendingCount >= MAX_PENDING_COUNT) {
      return;
    }
    Client client =
        !clients.isEmpty() && events.drawChance(RETURN_PROBABILITY)
            ? events.drawElement(clients)
            : addClient();
    if (client.pipeline().hasCapacity()) {
      sendWrite(client, beginRandomWrite(client.writer(), client.key()));
    }
  }

  private Client addClient() {
    RowKey key = RowKey.drawKey(events.getRandom());
    clients.add(
        new Client(
            ProducerPipeline.forClient(
                router, key.getPartition(context.target().getPartitionCount()), Long.MAX_VALUE),
            context.history().createWriter(this + "-" + clients.size(), WritePath.CLIENT),
            key));
    return clients.getLast();
  }

  private void sendWrite(Client client, Write write) {
    pendingCount++;
    client
        .pipeline()
        .submit(
            new PartitionWrite(
                context.tableId(), context.catalogVersion(), client.key().encodeWrite(write)),
            router.computeDeadline(timeout),
            response -> {
              pendingCount--;
              write.acknowledge(response.receipt(), null);
            },
            failure -> {
              pendingCount--;
              recordFailure(failure);
              if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                write.refuse();
              }
            });
  }
}
