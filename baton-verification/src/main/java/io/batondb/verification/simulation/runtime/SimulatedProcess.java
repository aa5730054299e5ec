package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.runtime.Urgency;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process's event loop and sockets. Each iteration of the loop starts after a random delay and
 * runs the tasks that were ready by then, so batches form and processes interleave.
 */
public final class SimulatedProcess implements Scheduler, Transport {
  private static final long MAX_ITERATION_DELAY_NANOS = 100_000;
  private static final long MAX_NANO_ORIGIN = 1L << 50;

  /** Two monotonic clocks differ by just under the 5% that leases allow. */
  private static final List<Double> CLOCK_RATES = List.of(0.976, 1.0, 1.024);

  private final Network network;
  private final EventQueue events;
  private final Machine machine;
  private long nanoOrigin;
  private final double clockRate;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private @Nullable ConnectionListener acceptor;
  private @Nullable ConnectionListener gatewayAcceptor;
  private Predicate<RuntimeException> exitHandler = _ -> false;
  private boolean alive = true;
  private boolean iterationScheduled;
  private int pauseCount;
  private long resumeCount;
  private long timerCount;
  private long suspendedNanos;
  private int busyPercent;
  private long batchIntervalNanos;
  private boolean urgencyEnabled;
  private Urgency urgency = Urgency.NORMAL;

  SimulatedProcess(Network network, Machine machine) {
    this.network = network;
    this.machine = machine;
    events = network.getEvents();
    nanoOrigin = events.drawChance(0.5) ? 0 : events.getRandom().nextLong(MAX_NANO_ORIGIN);
    clockRate = events.drawElement(CLOCK_RATES);
  }

  public Machine getMachine() {
    return machine;
  }

  public EventQueue getEvents() {
    return events;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Sets the load that the process measures of itself. Its tasks still take no time. */
  public void setBusyPercent(int percent) {
    busyPercent = percent;
  }

  @Override
  public int getBusyPercent() {
    return busyPercent;
  }

  @Override
  public long getNanoTime() {
    return nanoOrigin + (long) ((events.getNanoTime() - suspendedNanos) * clockRate);
  }

  /** Makes the process report the batch interval of a busy server. No message is delayed. */
  public void setBatchInterval(Duration interval) {
    batchIntervalNanos = interval.toNanos();
  }

  @Override
  public long getBatchIntervalNanos() {
    return batchIntervalNanos;
  }

  @Override
  public boolean isBatching() {
    return batchIntervalNanos > 0;
  }

  /** Makes {@link #getUrgency} follow {@link #setUrgency}, as on a server's owner thread. */
  public void enableUrgency() {
    urgencyEnabled = true;
  }

  @Override
  public void setUrgency(Urgency next) {
    urgency = next;
  }

  @Override
  public Urgency getUrgency() {
    return urgencyEnabled ? urgency : Urgency.NORMAL;
  }

  @Override
  public long getWallMicros() {
    return machine.getWallMicros();
  }

  @Override
  public RandomGenerator getRandom() {
    return events.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    if (alive) {
      readyTasks.add(task);
      scheduleIteration();
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    var timer = new DelayedTask(task);
    timerCount++;
    events.scheduleNanos(
        (long) Math.ceil(delay.toNanos() / clockRate),
        () -> {
          timerCount--;
          execute(timer);
        });
    return timer;
  }

  /** Includes the cancelled timers that are not due yet. */
  public long getTimerCount() {
    return timerCount;
  }

  /** Stops the event loop, like SIGSTOP, until the result is cancelled. Pauses may overlap. */
  public Cancellable pause() {
    pauseCount++;
    return () -> {
      pauseCount--;
      resumeCount += pauseCount == 0 ? 1 : 0;
      scheduleIteration();
    };
  }

  /**
   * Alternates a pause of {@code pauseTime} with {@code runTime}, until the result is cancelled.
   */
  public Cancellable limitDutyCycle(Duration runTime, Duration pauseTime) {
    var cancelled = new AtomicBoolean();
    startDutyCycle(runTime, pauseTime, cancelled);
    return () -> cancelled.set(true);
  }

  private void startDutyCycle(Duration runTime, Duration pauseTime, AtomicBoolean cancelled) {
    if (alive && !cancelled.get()) {
      events.schedule(pauseTime, pause()::cancel);
      events.schedule(pauseTime.plus(runTime), () -> startDutyCycle(runTime, pauseTime, cancelled));
    }
  }

  /** Like {@link #pause}, but the monotonic clock omits the time, as after a system suspend. */
  public Cancellable suspend() {
    long startNanos = events.getNanoTime();
    Cancellable pause = pause();
    return () -> {
      suspendedNanos += events.getNanoTime() - startNanos;
      pause.cancel();
    };
  }

  /** Steps the monotonic clock forward, as a faulty clock source or a VM's migration can. */
  public void stepMonotonicClock(Duration step) {
    nanoOrigin += step.toNanos();
  }

  long getResumeCount() {
    return resumeCount;
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  private void scheduleIteration() {
    if (!iterationScheduled && pauseCount == 0 && !readyTasks.isEmpty()) {
      iterationScheduled = true;
      events.scheduleNanos(getRandom().nextLong(1, MAX_ITERATION_DELAY_NANOS), this::runIteration);
    }
  }

  private void runIteration() {
    try {
      for (int count = readyTasks.size(); count > 0 && alive && pauseCount == 0; count--) {
        readyTasks.remove().run();
      }
    } catch (RuntimeException e) {
      if (!exitHandler.test(e)) {
        throw new AssertionError("the process on machine=%s halted: %s".formatted(machine, e), e);
      }
    }
    iterationScheduled = false;
    scheduleIteration();
  }

  /**
   * Passes an uncaught exception to {@code handler}, which returns whether it is an expected end of
   * the process.
   */
  public void setExitHandler(Predicate<RuntimeException> handler) {
    exitHandler = handler;
  }

  /** Accepts connections to the machine's address. */
  public void listen(ConnectionListener listener) {
    acceptor = listener;
  }

  /** Accepts the connections of the lane GATEWAY. */
  public void listenAsGateway(ConnectionListener listener) {
    gatewayAcceptor = listener;
  }

  @Nullable ConnectionListener findAcceptor(Lane lane) {
    return lane == Lane.GATEWAY ? gatewayAcceptor : acceptor;
  }

  @Override
  public Connection connect(String address, Lane lane, ConnectionListener listener) {
    return SimulatedConnection.open(network, this, network.getMachine(address), lane, listener);
  }

  /** Returns the open connections, in the order of their creation. */
  public List<SimulatedConnection> getConnections() {
    return List.copyOf(connections);
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void terminate() {
    alive = false;
    readyTasks.clear();
    getConnections().forEach(SimulatedConnection::reset);
  }

  private static final class DelayedTask implements Runnable, Cancellable {
    private final Runnable task;
    private boolean cancelled;

    DelayedTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
