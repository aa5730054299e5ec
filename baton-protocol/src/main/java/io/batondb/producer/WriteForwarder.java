package io.batondb.producer;

import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * A gateway's path for the writes of its clients. A write keeps its producer and sequence, so the
 * partition applies it once and in order, however many gateways and attempts carry it.
 */
public final class WriteForwarder {
  /** The client's end of one write. Exactly one of the two outcomes is delivered. */
  public interface Receiver {
    /** {@code response} must not leave the gateway after {@code expiry}. */
    void acknowledge(WriteResponse response, Expiry expiry);

    /** Unless the code is OUTCOME_UNKNOWN, no attempt of this gateway can take effect. */
    void fail(Failure failure);

    /** Returns false once the client has closed its connection. */
    boolean isConnected();
  }

  private final Function<Integer, ForwardingQueue> createQueue;
  private final Function<ServerConnection, RemoteLease> createLease;
  private final Map<Integer, ForwardingQueue> queues = new HashMap<>();
  private final Map<ServerConnection, RemoteLease> leases = new HashMap<>();

  public WriteForwarder(Router router) {
    createQueue = partition -> new ForwardingQueue(router, partition, this::getLease);
    createLease = connection -> new RemoteLease(connection, router.getScheduler());
    router.addViewListener(
        view -> leases.keySet().removeIf(connection -> !connection.isEstablished()));
  }

  /** The router must have a view, with the partition of {@code request}. */
  public void forwardWrite(WriteRequest request, Receiver receiver) {
    queues.computeIfAbsent(request.partition(), createQueue).addWrite(request, receiver);
  }

  private RemoteLease getLease(ServerConnection connection) {
    return leases.computeIfAbsent(connection, createLease);
  }
}
