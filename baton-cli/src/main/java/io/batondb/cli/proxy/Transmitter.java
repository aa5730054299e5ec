package io.batondb.cli.proxy;

/**
 * The bandwidth of one direction, shared by the connections of all threads.
 *
 * <p>A connection holds at most one reservation, of at most one quantum. Reservations are served in
 * order, so busy connections are served round-robin, and a small message waits for one quantum of
 * each instead of for their queues.
 */
final class Transmitter {
  /** How much unused time a reservation may claim, so that a late timer costs no throughput. */
  private static final long BURST_NANOS = 5_000_000;

  private static final long QUANTUM_NANOS = 500_000;
  private static final int MIN_QUANTUM_BYTES = 1500;
  private static final int MAX_QUANTUM_BYTES = 64 << 10;

  private long busyUntilNanos = System.nanoTime();

  static int computeQuantumBytes(NetworkConditions settings) {
    return Math.clamp(
        settings.computeByteCount(QUANTUM_NANOS), MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES);
  }

  /** Returns the nanoseconds until {@code byteCount} bytes have passed; may be negative. */
  synchronized long reserveBytes(int byteCount, long bitsPerSecond) {
    long nowNanos = System.nanoTime();
    long waitNanos =
        Math.max(busyUntilNanos - nowNanos, -BURST_NANOS)
            + byteCount * 8_000_000_000L / bitsPerSecond;
    busyUntilNanos = nowNanos + waitNanos;
    return waitNanos;
  }

  /** Forgets all reservations. */
  synchronized void clearReservations() {
    busyUntilNanos = System.nanoTime();
  }
}
