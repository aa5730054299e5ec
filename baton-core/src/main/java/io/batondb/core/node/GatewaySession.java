package io.batondb.core.node;

import io.batondb.producer.PacedConnection;
import io.batondb.producer.SendPacer;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;

/** A gateway's connection from one client. The answer to its last open request is not delayed. */
final class GatewaySession extends PacedConnection {
  /** The interval fluctuates, and a smaller change is not worth a message. */
  private static final int MIN_ANNOUNCED_CHANGE_MICROS = 2000;

  private static final int MIN_WRITE_LIMIT = 32;

  boolean connected = true;
  private final SendPacer pacer;
  private final int sharedWriteLimit;
  private int unansweredCount;
  private int announcedIntervalMicros;
  private int announcedWriteLimit;

  /** The active clients get equal parts of {@code sharedWriteLimit}. */
  GatewaySession(
      Connection connection, Scheduler scheduler, SendPacer pacer, int sharedWriteLimit) {
    super(connection, scheduler, pacer::getIntervalNanos);
    this.pacer = pacer;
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

  void sendStatus(boolean available) {
    announcedIntervalMicros = getIntervalMicros();
    announcedWriteLimit = getWriteLimit();
    send(new GatewayStatus(announcedIntervalMicros, announcedWriteLimit, available));
  }

  void sendStatusIfOutdated(boolean available) {
    int intervalMicros = getIntervalMicros();
    if (Math.abs(intervalMicros - announcedIntervalMicros) >= MIN_ANNOUNCED_CHANGE_MICROS
        || (intervalMicros == 0 && announcedIntervalMicros > 0)
        || Math.abs(getWriteLimit() - announcedWriteLimit) > announcedWriteLimit / 3) {
      sendStatus(available);
    }
  }

  private int getWriteLimit() {
    return Math.max(
        MIN_WRITE_LIMIT, sharedWriteLimit / Math.max(1, pacer.getActiveConnectionCount()));
  }

  private int getIntervalMicros() {
    return (int) (pacer.getIntervalNanos() / 1000);
  }
}
