package io.batondb.core.node;

import io.batondb.producer.FlushPacer;
import io.batondb.producer.PacedConnection;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;

/** A gateway's connection from one client. The answer to its last open request is not delayed. */
final class GatewaySession extends PacedConnection {
  /** The interval fluctuates, and a smaller change is not worth a message. */
  private static final int MIN_ANNOUNCED_CHANGE_MICROS = 2000;

  boolean connected = true;
  private final FlushPacer pacer;
  private int unansweredCount;
  private int announcedIntervalMicros;

  GatewaySession(Connection connection, Scheduler scheduler, FlushPacer pacer) {
    super(connection, scheduler, pacer::getIntervalNanos);
    this.pacer = pacer;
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
    send(new GatewayStatus(announcedIntervalMicros, available));
  }

  void sendStatusIfOutdated(boolean available) {
    int intervalMicros = getIntervalMicros();
    if (Math.abs(intervalMicros - announcedIntervalMicros) >= MIN_ANNOUNCED_CHANGE_MICROS
        || (intervalMicros == 0 && announcedIntervalMicros > 0)) {
      sendStatus(available);
    }
  }

  private int getIntervalMicros() {
    return (int) (pacer.getIntervalNanos() / 1000);
  }
}
