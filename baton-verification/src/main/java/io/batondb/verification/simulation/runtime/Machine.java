package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A network address and a wall clock, with at most one running process. */
public final class Machine {
  private static final long WALL_ORIGIN_MICROS =
      Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1000;

  private final Network network;
  private final String name;
  private final String site;
  private @Nullable SimulatedProcess process;
  private boolean powered = true;
  private long clockOffsetMicros;
  private long maxClockOffsetMicros;
  private boolean hadClockError;
  private final List<ClockError> clockErrors = new ArrayList<>();

  private record ClockError(long stepMicros, double driftRate, long startMicros) {}

  Machine(Network network, String name, String site) {
    this.network = network;
    this.name = name;
    this.site = site;
  }

  public String getName() {
    return name;
  }

  public String getSite() {
    return site;
  }

  public String getAddress() {
    return formatAddress(name);
  }

  public static String formatAddress(String machineName) {
    return machineName + ":7000";
  }

  /** Makes the wall clock jump to {@code offset} from the true time. */
  public void setClockOffset(Duration offset) {
    clockOffsetMicros = offset.toNanos() / 1000;
    maxClockOffsetMicros = Math.max(maxClockOffsetMicros, Math.abs(clockOffsetMicros));
  }

  /** Returns the largest magnitude that {@link #setClockOffset} has had. */
  public long getMaxClockOffsetMicros() {
    return maxClockOffsetMicros;
  }

  /**
   * Steps the wall clock by {@code step}, and lets it gain {@code driftRate} seconds per second.
   * Cancelling the result corrects both with a step.
   */
  public Scheduler.Cancellable addClockError(Duration step, double driftRate) {
    var error =
        new ClockError(step.toNanos() / 1000, driftRate, getTrueMicros(network.getEvents()));
    clockErrors.add(error);
    hadClockError = true;
    return () -> clockErrors.remove(error);
  }

  /** Returns whether the wall clock has ever had an offset or an error. */
  public boolean hasHadWrongClock() {
    return hadClockError || maxClockOffsetMicros > 0;
  }

  public boolean hasClockError() {
    return !clockErrors.isEmpty();
  }

  /** Returns the time of a perfect wall clock. */
  public static long getTrueMicros(EventQueue events) {
    return WALL_ORIGIN_MICROS + events.getWallNanos() / 1000;
  }

  public long getWallMicros() {
    long trueMicros = getTrueMicros(network.getEvents());
    long wallMicros = trueMicros + clockOffsetMicros;
    for (ClockError error : clockErrors) {
      wallMicros +=
          error.stepMicros()
              + (long) (error.driftRate() * (double) (trueMicros - error.startMicros()));
    }
    return wallMicros;
  }

  /** Turns the machine on if it is off, and starts a process. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException("machine=%s already runs a process".formatted(name));
    }
    powered = true;
    process = new SimulatedProcess(network, this);
    network.resumeStalledConnections();
    return process;
  }

  public @Nullable SimulatedProcess findProcess() {
    return process;
  }

  /** Ends the process, if there is one. Its peers see their connections close. */
  public void killProcess() {
    SimulatedProcess killed = process;
    process = null;
    if (killed != null) {
      killed.terminate();
    }
  }

  /** Ends the process, and leaves its peers without an answer until the next one starts. */
  public void cutPower() {
    powered = false;
    killProcess();
  }

  boolean isPowered() {
    return powered;
  }

  @Override
  public String toString() {
    return name;
  }
}
