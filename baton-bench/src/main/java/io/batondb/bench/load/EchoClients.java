package io.batondb.bench.load;

import io.batondb.bench.check.Findings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.transport.NettyRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * The echo control's clients on one event loop. Like the product's, each has a connection to every
 * server.
 */
public final class EchoClients {
  private static final int CONCURRENT_DIAL_COUNT = 32;

  /** Has the size of a request with one scan row. A storage server refuses its partition. */
  private static final WriteRequest REQUEST =
      new WriteRequest(
          Integer.MAX_VALUE,
          1,
          1,
          new Batch(
              ProducerId.forClient(1, new SplittableRandom(1)),
              0,
              1,
              0,
              1,
              RowBlock.forMutation(new byte[32], new byte[168])));

  private final NettyRuntime runtime;
  private final List<String> addresses;
  private final int connectionCount;
  private final List<EchoConnection> connections = new ArrayList<>();
  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
  private final CompletableFuture<Measurement> failure = new CompletableFuture<>();
  private int connectedCount;
  private long maxStarvedNanos;

  public EchoClients(NettyRuntime runtime, List<String> addresses, int clientCount) {
    this.runtime = runtime;
    this.addresses = addresses;
    connectionCount = clientCount * addresses.size();
    runtime.setFatalHandler(this::failRun);
  }

  /** Completes once every connection has had a response. */
  public CompletableFuture<Boolean> connectClients() {
    for (int count = 0; count < CONCURRENT_DIAL_COUNT; count++) {
      runtime.getScheduler().execute(this::dialNext);
    }
    return connected;
  }

  private void dialNext() {
    if (connections.size() < connectionCount) {
      connections.add(new EchoConnection(addresses.get(connections.size() % addresses.size())));
      connections
          .getLast()
          .sendRequest(_ -> {
            connectedCount++;
            dialNext();
          });
    } else if (connectedCount == connectionCount) {
      connected.complete(true);
    }
  }

  /** Sends {@code rate} requests per second, each on a random connection. */
  public CompletableFuture<Measurement> startRequests(Timeline timeline, double rate) {
    var random = new SplittableRandom();
    return failure.applyToEither(
        RequestPacer.startRequests(
            runtime.getScheduler(),
            timeline,
            rate,
            WorkerContext.getMaxInFlightCount(),
            onFinished -> connections.get(random.nextInt(connectionCount)).sendRequest(onFinished),
            new Findings(),
            (offsetNanos, _, starvedNanos, _) ->
                maxStarvedNanos = Math.max(maxStarvedNanos, offsetNanos < 0 ? 0 : starvedNanos),
            new ArrayList<>()),
        measurement -> measurement);
  }

  /** Returns by how much the event loop has delayed a request's start. Call it after the run. */
  public long getMaxStarvedNanos() {
    return maxStarvedNanos;
  }

  private void failRun(Throwable cause) {
    connected.completeExceptionally(cause);
    failure.completeExceptionally(cause);
  }

  /** The echo server responds in order. */
  private final class EchoConnection implements ConnectionListener {
    private final String address;
    private final Connection connection;
    private final Queue<IntConsumer> callbacks = new ArrayDeque<>(2);

    EchoConnection(String address) {
      this.address = address;
      connection = runtime.getTransport().connect(address, Lane.CLIENT, this);
    }

    void sendRequest(IntConsumer onFinished) {
      callbacks.add(onFinished);
      connection.send(new Envelope(1, REQUEST));
    }

    @Override
    public void onMessage(Connection source, Message message) {
      if ((message instanceof Envelope envelope ? envelope.body() : message)
          instanceof Failure refusal) {
        failRun(refusal.toException());
      } else {
        callbacks.remove().accept(1);
      }
    }

    @Override
    public void onClose(Connection source) {
      failRun(
          new BatonException(
              ErrorCode.UNAVAILABLE, "no connection to the echo server at address=" + address));
    }
  }
}
