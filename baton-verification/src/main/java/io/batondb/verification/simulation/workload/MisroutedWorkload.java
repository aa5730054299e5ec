package io.batondb.verification.simulation.workload;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends single attempts to any server of either cluster, with current, old and future epochs. Real
 * clients learn of a role change too quickly to test the servers that have not.
 */
public final class MisroutedWorkload extends Workload {
  private final Router router;
  private int writeCount;

  public MisroutedWorkload(WorkloadContext context, Machine machine) {
    super(context, machine);
    router = context.target().startRouter(getProcess(), null);
  }

  @Override
  void startRequest() {
    SimulatedServer server = events.drawElement(context.target().getServers());
    RowKey key = RowKey.drawKey(events.getRandom());
    PairView view = server.findView();
    long epoch = view == null ? 1 : view.roles().epoch();
    if (events.drawChance(0.6)) {
      readParcel(server, key, _ -> {});
    } else {
      put(server, key, Math.max(1, epoch + events.drawElement(List.of(-1, 0, 0, 0, 1))), _ -> {});
    }
  }

  /**
   * Sends one put of a new producer, and passes its {@link WriteResponse} or {@link Failure} to
   * {@code onResponse}.
   */
  public Write put(SimulatedServer server, RowKey key, long epoch, Consumer<Message> onResponse) {
    String producer = this + "-" + writeCount++;
    Write write = context.history().createWriter(producer, WritePath.HTTP).beginPut(key.getName());
    var batch =
        new Batch(
            ProducerId.forName(producer),
            Batch.ANY_PREVIOUS,
            1,
            0,
            context.tableId(),
            key.encodeWrite(write));
    boolean mustRefuse = mustRefuse(server, epoch);
    sendAttempt(
        server,
        new WriteRequest(
            key.getPartition(context.target().getPartitionCount()),
            epoch,
            context.catalogVersion(),
            batch),
        response -> {
          if (response instanceof WriteResponse committed) {
            if (mustRefuse || committed.duplicate() || committed.receipt().epoch() != epoch) {
              throw new AssertionError(
                  "P2: server=%s answered %s of epoch=%d with %s"
                      .formatted(server, write, epoch, committed));
            }
            write.acknowledge(committed.receipt(), server.getInfo().cluster());
          } else if (((Failure) response).code() != ErrorCode.OUTCOME_UNKNOWN) {
            write.refuse();
          }
          onResponse.accept(response);
        });
    return write;
  }

  /**
   * Returns whether the server already knows that its cluster cannot take a write of {@code epoch}.
   */
  private static boolean mustRefuse(SimulatedServer server, long epoch) {
    PairView view = server.findView();
    return view != null
        && (epoch < view.roles().epoch()
            || (epoch == view.roles().epoch()
                && view.roles().getRole(server.getInfo().cluster()) != Role.ACTIVE));
  }

  /**
   * Sends one strong read, and passes its {@link ReadResponse} or {@link Failure} to {@code
   * onResponse}.
   */
  public void readParcel(SimulatedServer server, RowKey key, Consumer<Message> onResponse) {
    long invokedAt = context.history().getTime();
    RoleRecord roles = context.target().getRoles();
    var request =
        new ReadRequest(
            key.getPartition(context.target().getPartitionCount()),
            context.catalogVersion(),
            context.tableId(),
            Consistency.STRONG,
            key.createParcelRange(),
            Limits.MAX_PAGE_ROWS);
    sendAttempt(
        server,
        request,
        response -> {
          if (response instanceof ReadResponse read) {
            if (!roles.getOwner().equals(server.getInfo().cluster())
                && roles.epoch() == context.target().getRoles().epoch()) {
              throw new AssertionError(
                  "P7: server=%s answered a strong read under %s".formatted(server, roles));
            }
            recordParcelRead(
                invokedAt, key, RowKey.decodeEntries(read.page().rows()), Consistency.STRONG);
          }
          onResponse.accept(response);
        });
  }

  private void sendAttempt(SimulatedServer server, Message request, Consumer<Message> onResponse) {
    pendingCount++;
    router.send(
        new Destination.Server(server.getInfo().id()),
        request,
        response -> {
          pendingCount--;
          if (response instanceof Failure failure) {
            requireRetryable(failure.toException());
          }
          onResponse.accept(response);
        });
  }
}
