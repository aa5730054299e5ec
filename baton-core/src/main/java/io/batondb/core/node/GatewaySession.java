package io.batondb.core.node;

import io.batondb.producer.PacedConnection;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;

/**
 * A gateway's connection from one client. The answer to its last open request is not delayed, nor a
 * late answer to its oldest write. Pacing therefore adds nothing to a client's longest wait.
 */
final class GatewaySession extends PacedConnection {
  /** The interval fluctuates, and a smaller change is not worth a message. */
  private static final int MIN_ANNOUNCED_CHANGE_MICROS = 2000;

  private static final int MIN_WRITE_LIMIT = 32;

  boolean connected = true;
  private final GatewayPacing pacing;
  private final int sharedWriteLimit;
  private final OpenWrite openWrites = new OpenWrite();
  private int unansweredCount;
  private int announcedIntervalMicros;
  private int announcedWriteLimit;

  /** An element of the circular list of a session's unanswered writes, in order of arrival. */
  static class OpenWrite {
    private OpenWrite previous = this;
    private OpenWrite next = this;
  }

  /** The active clients get equal parts of {@code sharedWriteLimit}. */
  GatewaySession(
      Connection connection, Scheduler scheduler, GatewayPacing pacing, int sharedWriteLimit) {
    super(connection, scheduler, pacing::getResponseIntervalNanos);
    this.pacing = pacing;
    this.sharedWriteLimit = sharedWriteLimit;
  }

  void countRequest() {
    unansweredCount++;
  }

  void countResponse() {
    if (--unansweredCount == 0) {
      expediteFlush();
    }
  }

  void addWrite(OpenWrite write) {
    write.previous = openWrites.previous;
    write.next = openWrites;
    openWrites.previous.next = write;
    openWrites.previous = write;
  }

  /** Follows the sending of the answer to {@code write}. */
  void removeWrite(OpenWrite write, boolean late) {
    if (late && openWrites.next.equals(write)) {
      expediteFlush();
    }
    write.previous.next = write.next;
    write.next.previous = write.previous;
    // An answered write in the old generation would keep all later ones from being collected.
    write.previous = write;
    write.next = write;
  }

  void sendStatus(int clientPercent, boolean available) {
    announcedIntervalMicros = getIntervalMicros();
    announcedWriteLimit = getWriteLimit();
    send(
        new GatewayStatus(
            announcedIntervalMicros,
            (int) (pacing.getResponseIntervalNanos() / 1000),
            announcedWriteLimit,
            clientPercent,
            available));
  }

  boolean isStatusOutdated() {
    int intervalMicros = getIntervalMicros();
    return Math.abs(intervalMicros - announcedIntervalMicros) >= MIN_ANNOUNCED_CHANGE_MICROS
        || (intervalMicros == 0 && announcedIntervalMicros > 0)
        || Math.abs(getWriteLimit() - announcedWriteLimit) > announcedWriteLimit / 3;
  }

  private int getWriteLimit() {
    return Math.max(
        MIN_WRITE_LIMIT,
        sharedWriteLimit / Math.max(1, pacing.clientPacer.getActiveConnectionCount()));
  }

  private int getIntervalMicros() {
    return (int) (pacing.getRequestIntervalNanos() / 1000);
  }
}
