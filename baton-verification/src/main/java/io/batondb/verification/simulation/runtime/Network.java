package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.wire.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The machines, and the conditions on the paths between them. Conditions add up, and each lasts
 * until it is cancelled.
 */
public final class Network {
  private static final long LOCAL_DELAY_NANOS = 150_000;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 30;
  private static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;
  private static final long MAX_RETRANSMISSION_DELAY_NANOS = 400_000_000;

  /** Sees each message at the moment that a process sends it. */
  @FunctionalInterface
  public interface Observer {
    void onSend(Machine source, Machine destination, Message message);
  }

  private record PacketLoss(PathFilter filter, double probability) {}

  private record Condition(
      PathFilter filter, boolean blocked, long delayNanos, long bytesPerSecond) {}

  private final EventQueue events;
  private final MessageCodec codec;
  private final long siteDelayNanos;
  private final int highWatermarkBytes;
  private final Map<String, Machine> machinesByAddress = new LinkedHashMap<>();
  private final Map<String, Machine> redirections = new LinkedHashMap<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final List<PacketLoss> packetLosses = new ArrayList<>();
  private final List<BiPredicate<Machine, Message>> messageFilters = new ArrayList<>();
  private final List<Runnable> stalledDeliveries = new ArrayList<>();
  private final List<Observer> observers = new ArrayList<>();
  private final List<Observer> gatewayObservers = new ArrayList<>();
  private final ByteBuf encodingBuffer = Unpooled.buffer();
  private final CRC32C checksum = new CRC32C();
  private long resetCount;

  /**
   * Creates a network without machines.
   *
   * @param siteDelay the one-way delay between two sites
   * @param highWatermarkBytes how much a connection can send beyond what its peer has read and stay
   *     writable
   */
  public Network(
      EventQueue events, MessageCodec codec, Duration siteDelay, int highWatermarkBytes) {
    this.events = events;
    this.codec = codec;
    this.highWatermarkBytes = highWatermarkBytes;
    siteDelayNanos = siteDelay.toNanos();
  }

  public EventQueue getEvents() {
    return events;
  }

  public Machine addMachine(String name, String site) {
    var machine = new Machine(this, name, site);
    if (machinesByAddress.putIfAbsent(machine.getAddress(), machine) != null) {
      throw new IllegalArgumentException("a machine with name=%s exists".formatted(name));
    }
    return machine;
  }

  public List<Machine> getMachines() {
    return List.copyOf(machinesByAddress.values());
  }

  Machine getMachine(String address) {
    return Objects.requireNonNull(
        redirections.getOrDefault(address, machinesByAddress.get(address)), address);
  }

  /** Leads new connections to {@code address} to {@code machine}, as after a change in the DNS. */
  public Scheduler.Cancellable redirectAddress(String address, Machine machine) {
    redirections.put(address, machine);
    return () -> redirections.remove(address);
  }

  /** Adds an observer of every lane but GATEWAY, on which a server speaks for another. */
  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Adds an observer of the messages between clients and gateways. */
  public void addGatewayObserver(Observer observer) {
    gatewayObservers.add(observer);
  }

  /**
   * Drops packets silently. Like TCP, a connection that stays open delivers its messages
   * afterwards.
   */
  public Scheduler.Cancellable block(PathFilter filter) {
    return addCondition(new Condition(filter, true, 0, UNLIMITED_BYTES_PER_SECOND));
  }

  public Scheduler.Cancellable addDelay(PathFilter filter, Duration delay) {
    return addCondition(new Condition(filter, false, delay.toNanos(), UNLIMITED_BYTES_PER_SECOND));
  }

  /**
   * A lost packet holds its connection for a retransmission timeout, which doubles with each loss.
   */
  public Scheduler.Cancellable addPacketLoss(PathFilter filter, double probability) {
    var loss = new PacketLoss(filter, probability);
    packetLosses.add(loss);
    return () -> packetLosses.remove(loss);
  }

  /** Discards the messages that {@code filter} selects by their destination and content. */
  public Scheduler.Cancellable dropMessages(BiPredicate<Machine, Message> filter) {
    messageFilters.add(filter);
    return () -> messageFilters.remove(filter);
  }

  boolean isDropped(Machine destination, Message message) {
    return !messageFilters.isEmpty()
        && messageFilters.stream().anyMatch(filter -> filter.test(destination, message));
  }

  /** Limits each direction of each selected connection to {@code bytesPerSecond}. */
  public Scheduler.Cancellable limitBandwidth(PathFilter filter, long bytesPerSecond) {
    Scheduler.Cancellable limit = addCondition(new Condition(filter, false, 0, bytesPerSecond));
    return () -> {
      limit.cancel();
      listConnections().forEach(connection -> connection.expediteFrames(filter));
    };
  }

  /**
   * Silently stops the selected directions of the open connections for ever, like a firewall that
   * has lost their state. New connections work.
   */
  public void stallOpenConnections(PathFilter filter) {
    listConnections().forEach(connection -> connection.stallDirection(filter));
  }

  private Stream<SimulatedConnection> listConnections() {
    return getMachines().stream()
        .map(Machine::findProcess)
        .filter(Objects::nonNull)
        .flatMap(process -> process.getConnections().stream());
  }

  private Scheduler.Cancellable addCondition(Condition condition) {
    conditions.add(condition);
    return () -> {
      conditions.remove(condition);
      resumeStalledConnections();
    };
  }

  /** Returns whether the path is blocked, delayed or limited. */
  public boolean hasCondition(Machine source, Machine destination, Lane lane) {
    return conditions.stream()
            .anyMatch(condition -> condition.filter().matches(source, destination, lane))
        || packetLosses.stream().anyMatch(loss -> loss.filter().matches(source, destination, lane));
  }

  void recordReset() {
    resetCount++;
  }

  /** Returns how many connections have been reset, by a fault or by the end of a process. */
  public long getResetCount() {
    return resetCount;
  }

  public boolean isBlocked(Machine source, Machine destination, Lane lane) {
    for (Condition condition : conditions) {
      if (condition.blocked() && condition.filter().matches(source, destination, lane)) {
        return true;
      }
    }
    return !source.isPowered() || !destination.isPowered();
  }

  /** Returns the one-way delay of one packet, with jitter. */
  public long drawDelayNanos(Machine source, Machine destination, Lane lane) {
    long delayNanos =
        source.getSite().equals(destination.getSite()) ? LOCAL_DELAY_NANOS : siteDelayNanos;
    delayNanos += events.getRandom().nextLong(LOCAL_DELAY_NANOS + delayNanos / 10);
    for (Condition condition : conditions) {
      if (condition.delayNanos() > 0 && condition.filter().matches(source, destination, lane)) {
        delayNanos += condition.delayNanos();
      }
    }
    for (PacketLoss loss : packetLosses) {
      for (long timeoutNanos = MIN_RETRANSMISSION_TIMEOUT_NANOS;
          loss.filter().matches(source, destination, lane) && events.drawChance(loss.probability());
          timeoutNanos *= 2) {
        delayNanos += timeoutNanos;
      }
    }
    return delayNanos;
  }

  long computeTransferNanos(Machine source, Machine destination, Lane lane, int byteCount) {
    long bytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    for (Condition condition : conditions) {
      if (condition.bytesPerSecond() < bytesPerSecond
          && condition.filter().matches(source, destination, lane)) {
        bytesPerSecond = condition.bytesPerSecond();
      }
    }
    return TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
  }

  int getHighWatermarkBytes() {
    return highWatermarkBytes;
  }

  /** Runs {@code delivery} again after the next change that may unblock a path. */
  void stallDelivery(Runnable delivery) {
    stalledDeliveries.add(delivery);
  }

  void resumeStalledConnections() {
    stalledDeliveries.forEach(delivery ->
        events.scheduleNanos(
            events.getRandom().nextLong(MAX_RETRANSMISSION_DELAY_NANOS), delivery));
    stalledDeliveries.clear();
  }

  byte[] encodeMessage(Machine source, Machine destination, Lane lane, Message message) {
    (lane == Lane.GATEWAY ? gatewayObservers : observers)
        .forEach(observer -> observer.onSend(source, destination, message));
    codec.encode(message, encodingBuffer.clear());
    byte[] data = ByteBufUtil.getBytes(encodingBuffer);
    checksum.reset();
    checksum.update(data);
    events.addToTrace(checksum.getValue());
    return data;
  }

  Message decodeMessage(byte[] data) {
    return codec.decode(Unpooled.wrappedBuffer(data));
  }
}
