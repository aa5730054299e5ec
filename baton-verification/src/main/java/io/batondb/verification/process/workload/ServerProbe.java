package io.batondb.verification.process.workload;

import io.batondb.client.TableHandle;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.transport.NettyRuntime;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one server, with no routing and no retries. Clients learn of a role change too
 * quickly to test a server that has not. Thread-safe.
 */
public final class ServerProbe implements AutoCloseable {
  private static final Failure CLOSED =
      new Failure(ErrorCode.OUTCOME_UNKNOWN, "the connection is closed");
  private static final AtomicLong PRODUCER_COUNT = new AtomicLong();

  private final ProcessDeployment deployment;
  private final ServerInfo server;
  private final NettyRuntime runtime;

  // Used only on the runtime's thread.
  private final Map<Long, CompletableFuture<Message>> responses = new HashMap<>();
  private @Nullable Connection connection;
  private long lastRequestId;

  /** Creates a probe that connects directly, past the links, when it has a request. */
  public ServerProbe(ProcessDeployment deployment, ServerInfo server) {
    this.deployment = deployment;
    this.server = server;
    runtime = deployment.getDirectClientConfig().createRuntime("probe-" + server.name());
  }

  /** A put, and its {@link WriteResponse} or {@link Failure}. */
  public record Attempt(Write write, CompletableFuture<Message> response) {}

  /** Sends one put of a new producer, and records its outcome when the answer arrives. */
  public Attempt put(RowKey key, long epoch) {
    String producer = "probe-" + PRODUCER_COUNT.incrementAndGet();
    Write write =
        deployment.getHistory().createWriter(producer, WritePath.HTTP).beginPut(key.getName());
    TableHandle table = deployment.getTable();
    var batch =
        new Batch(
            ProducerId.forName(producer),
            Batch.ANY_PREVIOUS,
            1,
            0,
            table.table().id(),
            key.encodeWrite(write));
    var request =
        new WriteRequest(
            key.getPartition(table.partitionCount()), epoch, table.catalogVersion(), batch);
    return new Attempt(write, send(request).thenApply(response -> recordWrite(write, response)));
  }

  private Message recordWrite(Write write, Message response) {
    if (response instanceof WriteResponse committed) {
      write.acknowledge(committed.receipt(), server.cluster());
    } else if (!((Failure) response).code().isRetryable()) {
      throw new AssertionError("%s got the permanent error %s".formatted(write, response));
    } else if (((Failure) response).code() != ErrorCode.OUTCOME_UNKNOWN) {
      write.refuse();
    }
    return response;
  }

  /** Sends and records one strong read. The result is a {@link ReadResponse} or a failure. */
  public CompletableFuture<Message> readParcel(RowKey key) {
    History history = deployment.getHistory();
    TableHandle table = deployment.getTable();
    long invokedAt = history.getTime();
    var request =
        new ReadRequest(
            key.getPartition(table.partitionCount()),
            table.catalogVersion(),
            table.table().id(),
            Consistency.STRONG,
            key.createParcelRange(),
            Limits.MAX_PAGE_ROWS);
    return send(request)
        .thenApply(response -> {
          if (response instanceof ReadResponse read) {
            key.recordParcelRead(
                history, invokedAt, RowKey.decodeEntries(read.page().rows()), Consistency.STRONG);
          }
          return response;
        });
  }

  /** Sends {@code request}, and records nothing. A closed connection gives OUTCOME_UNKNOWN. */
  public CompletableFuture<Message> send(Message request) {
    var response = new CompletableFuture<Message>();
    runtime
        .getScheduler()
        .execute(() -> {
          if (connection == null) {
            connection =
                runtime.getTransport().connect(server.address(), Lane.CLIENT, new Listener());
          }
          responses.put(++lastRequestId, response);
          connection.send(new Envelope(lastRequestId, request));
        });
    return response.orTimeout(ProcessDeployment.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private final class Listener implements ConnectionListener {
    @Override
    public void onMessage(Connection source, Message message) {
      if (message instanceof Envelope envelope) {
        Objects.requireNonNull(responses.remove(envelope.requestId())).complete(envelope.body());
      }
    }

    @Override
    public void onClose(Connection closed) {
      connection = null;
      responses.values().forEach(response -> response.complete(CLOSED));
      responses.clear();
    }
  }
}
