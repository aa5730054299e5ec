package io.batondb.verification.simulation.workload;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.runtime.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * An HTTP caller with a producer name and sequence numbers. Like the gateway, each attempt is
 * pinned to one cluster. It retries on either cluster, and sometimes resends an acknowledged
 * request.
 */
public final class NamedProducerWorkload extends Workload {
  private static final long MAX_WINDOW_BYTES = 1 << 20;
  private static final long MAX_ATTEMPT_MILLIS = 3000;
  private static final double RESEND_PROBABILITY = 0.15;

  private record Request(long sequence, RowKey key, Write write) {}

  private final List<Router> gateways;
  private final Writer writer;
  private final List<Request> requests = new ArrayList<>();
  private int gatewayIndex;

  public NamedProducerWorkload(WorkloadContext context, Machine machine) {
    super(context, machine);
    gateways =
        context.target().getClusters().stream()
            .map(cluster -> context.target().startRouter(getProcess(), cluster))
            .toList();
    writer = context.history().createWriter(machine.getName(), WritePath.HTTP);
  }

  @Override
  void startRequest() {
    if (pendingCount > 0) {
      return;
    }
    Request earlier =
        requests.isEmpty() || !events.drawChance(RESEND_PROBABILITY)
            ? null
            : events.drawElement(requests);
    if (earlier != null && !mayBeLost(earlier)) {
      pendingCount++;
      sendAttempt(earlier);
    } else {
      RowKey key = RowKey.drawKey(events.getRandom());
      sendWrite(key, beginRandomWrite(writer, key));
    }
  }

  /** Starts a put with the next sequence. Requires {@link #isIdle}. */
  public Write put(RowKey key) {
    Write write = writer.beginPut(key.getName());
    sendWrite(key, write);
    return write;
  }

  private void sendWrite(RowKey key, Write write) {
    pendingCount++;
    requests.add(new Request(requests.size() + 1, key, write));
    sendAttempt(requests.getLast());
  }

  private void sendAttempt(Request request) {
    Router gateway = gateways.get(gatewayIndex);
    ProducerPipeline pipeline =
        ProducerPipeline.forProducer(
            gateway,
            request.key().getPartition(context.target().getPartitionCount()),
            ProducerId.forName(writer.getName()),
            MAX_WINDOW_BYTES,
            cursor -> {
              throw new AssertionError(
                  "%s got SEQUENCE_GAP with cursor=%d".formatted(request, cursor));
            });
    pipeline.submit(
        Batch.ANY_PREVIOUS,
        request.sequence(),
        new PartitionWrite(
            context.tableId(),
            context.catalogVersion(),
            request.key().encodeWrite(request.write())),
        gateway.computeDeadline(events.drawDuration(100, MAX_ATTEMPT_MILLIS)),
        response -> {
          pendingCount--;
          request.write().acknowledge(response.receipt(), null);
        },
        failure -> {
          requireRetryable(failure);
          gatewayIndex = (gatewayIndex + 1) % gateways.size();
          getProcess().schedule(events.drawDuration(10, 100), () -> sendAttempt(request));
        });
  }

  /** A lost write needs a new sequence, because later writes have passed its own. */
  private boolean mayBeLost(Request request) {
    Receipt receipt = request.write().getReceipt();
    return receipt == null || context.target().mayBeLost(receipt);
  }
}
