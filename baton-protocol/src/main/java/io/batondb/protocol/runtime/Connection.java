package io.batondb.protocol.runtime;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;

/**
 * An ordered, bidirectional message channel. Closing it may lose any suffix of the messages in each
 * direction. Only the types that the codec declares as unordered may be overtaken.
 */
public interface Connection {
  /**
   * Queues {@code message}, which must not be modified afterwards. The transport flushes once per
   * event loop iteration. Does nothing if the connection is closed. Never calls the listener
   * directly. The transport closes a connection whose send queue exceeds a fixed limit.
   */
  void send(Message message);

  /**
   * Returns false while the send queue is above its high watermark, or once the connection is
   * closed.
   */
  boolean isWritable();

  /** Returns the approximate size of the send queue. */
  long getQueuedBytes();

  /**
   * Returns a number that changes whenever bytes arrive, even a part of a message or a keepalive.
   * On a healthy dialed connection it changes at least every second: always between servers, and on
   * the CLIENT lane while the server receives bytes or applies backpressure.
   */
  long getProgressCount();

  /**
   * Returns who has opened an accepted connection. For a dialed one between servers, it returns who
   * has answered, once a message has arrived, and otherwise {@link Caller#ANONYMOUS}.
   */
  Caller getCaller();

  /** Returns the release of the other side. It is known once a message has arrived from there. */
  default Release getPeerRelease() {
    return Release.CURRENT;
  }

  /**
   * Sends what is queued, without waiting for the peer, and closes. The listener gets {@code
   * onClose} later.
   */
  void close();
}
