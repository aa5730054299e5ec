package io.batondb.cli.proxy;

import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The state that the connections of one event loop share. Confined to that loop's thread. */
final class ProxyWorker {
  /** Enough for 450 MB/s on one connection at a round trip of 70 ms. */
  private static final int MAX_WINDOW_BYTES = 16 << 20;

  private static final int MIN_WINDOW_BYTES = 64 << 10;

  /** How long a queue a connection may build up behind a bandwidth cap. */
  private static final long QUEUE_NANOS = 20_000_000;

  private final EventLoop eventLoop;
  private final DelayQueue delayQueue;
  private final Set<ProxyConnection> connections = new HashSet<>();
  private NetworkConditions settings;
  private long freeMemoryBytes;

  ProxyWorker(EventLoop eventLoop, NetworkConditions settings, long memoryBudgetBytes) {
    this.eventLoop = eventLoop;
    this.settings = settings;
    this.freeMemoryBytes = memoryBudgetBytes;
    this.delayQueue = new DelayQueue(eventLoop);
    delayQueue.setDelayNanos(settings.getOneWayNanos());
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  DelayQueue getDelayQueue() {
    return delayQueue;
  }

  NetworkConditions getSettings() {
    return settings;
  }

  void applySettings(NetworkConditions newSettings) {
    settings = newSettings;
    delayQueue.setDelayNanos(settings.getOneWayNanos());
    List.copyOf(connections).forEach(ProxyConnection::onSettingsChange);
  }

  /** Returns how many bytes one direction of one connection may hold before it stops reading. */
  int computeWindowBytes() {
    return Math.clamp(
        settings.computeByteCount(settings.getOneWayNanos() + QUEUE_NANOS),
        MIN_WINDOW_BYTES,
        MAX_WINDOW_BYTES);
  }

  /** Records an allocation, or a release if {@code byteCount} is negative. */
  void chargeMemory(long byteCount) {
    freeMemoryBytes -= byteCount;
  }

  boolean hasFreeMemory() {
    return freeMemoryBytes > 0;
  }

  void addConnection(ProxyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(ProxyConnection connection) {
    connections.remove(connection);
  }
}
