package io.batondb.protocol.runtime;

import java.util.Set;

/**
 * Opens connections for one state machine. All calls and callbacks are on its {@link Scheduler}'s
 * thread.
 */
public interface Transport {
  /**
   * Starts to connect to {@code address} ({@code host:port}) and returns at once. Messages sent
   * before the connection is open are queued. A failure is reported through {@link
   * ConnectionListener#onClose}.
   */
  Connection connect(String address, Lane lane, ConnectionListener listener);

  /** Returns the grants of the certificate that a new connection would present. */
  default Set<String> getGrants() {
    return Set.of();
  }

  /** Returns whether this process presents a certificate that has expired. */
  default boolean isCertificateExpired() {
    return false;
  }
}
