package io.batondb.bench.load;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * Adds a link's delay to the connections to some addresses, inside the generator. A link process
 * would need two sockets per connection, and as much CPU per request as the server.
 */
final class DelayedTransport implements Transport {
  private final Scheduler scheduler;
  private final Transport transport;
  private final Set<String> remoteAddresses;
  private final long delayNanos;
  private final Deque<DelayedTask> tasks = new ArrayDeque<>();

  private record DelayedTask(long dueNanos, Runnable task) {}

  DelayedTransport(NettyRuntime runtime, Set<String> remoteAddresses, Duration roundTripTime) {
    scheduler = runtime.getScheduler();
    transport = runtime.getTransport();
    this.remoteAddresses = remoteAddresses;
    delayNanos = roundTripTime.toNanos() / 2;
  }

  @Override
  public Connection connect(String address, Lane lane, ConnectionListener listener) {
    return remoteAddresses.contains(address)
        ? new DelayedConnection(address, lane, listener)
        : transport.connect(address, lane, listener);
  }

  private void delay(Runnable task) {
    tasks.add(new DelayedTask(scheduler.getNanoTime() + delayNanos, task));
    if (tasks.size() == 1) {
      scheduler.schedule(Duration.ofNanos(delayNanos), this::runDueTasks);
    }
  }

  private void runDueTasks() {
    long nowNanos = scheduler.getNanoTime();
    while (!tasks.isEmpty() && tasks.getFirst().dueNanos() <= nowNanos) {
      // The task stays in the queue while it runs, so that it cannot start a second timer.
      tasks.getFirst().task().run();
      tasks.removeFirst();
    }
    if (!tasks.isEmpty()) {
      scheduler.schedule(
          Duration.ofNanos(Math.max(1, tasks.getFirst().dueNanos() - scheduler.getNanoTime())),
          this::runDueTasks);
    }
  }

  private final class DelayedConnection implements Connection, ConnectionListener {
    private final ConnectionListener listener;
    private final Connection connection;

    DelayedConnection(String address, Lane lane, ConnectionListener listener) {
      this.listener = listener;
      connection = transport.connect(address, lane, this);
    }

    @Override
    public void send(Message message) {
      delay(() -> connection.send(message));
    }

    @Override
    public long getQueuedBytes() {
      return connection.getQueuedBytes();
    }

    @Override
    public long getProgressCount() {
      return connection.getProgressCount();
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public Caller getCaller() {
      return connection.getCaller();
    }

    @Override
    public void close() {
      delay(connection::close);
    }

    @Override
    public void onMessage(Connection source, Message message) {
      delay(() -> listener.onMessage(this, message));
    }

    @Override
    public void onClose(Connection source) {
      delay(() -> listener.onClose(this));
    }
  }
}
