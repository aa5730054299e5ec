package io.batondb.core.partition;

import io.batondb.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The disk space that this server's incremental snapshots need beyond their stored rows. A merge
 * stores them a second time, and cannot be cancelled, so no other snapshot may take that space.
 */
public final class MergeReservations {
  /** A reservation that is not renewed ends, as when its snapshot is abandoned. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Map<Integer, Reservation> reservationsByPartition = new HashMap<>();

  private record Reservation(long byteCount, long renewedAtNanos) {}

  public MergeReservations(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setReservation(int partition, long byteCount) {
    reservationsByPartition.put(partition, new Reservation(byteCount, scheduler.getNanoTime()));
  }

  public void renewReservation(int partition) {
    Reservation reservation = reservationsByPartition.get(partition);
    if (reservation != null) {
      setReservation(partition, reservation.byteCount());
    }
  }

  public void cancelReservation(int partition) {
    reservationsByPartition.remove(partition);
  }

  public long getTotalBytes() {
    if (reservationsByPartition.isEmpty()) {
      return 0;
    }
    long nowNanos = scheduler.getNanoTime();
    reservationsByPartition
        .values()
        .removeIf(reservation -> nowNanos - reservation.renewedAtNanos() > TIMEOUT_NANOS);
    return reservationsByPartition.values().stream().mapToLong(Reservation::byteCount).sum();
  }
}
