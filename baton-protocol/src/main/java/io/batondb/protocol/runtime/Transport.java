package io.batondb.protocol.runtime;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Opens connections for one state machine. All calls and callbacks are on its {@link Scheduler}'s
 * thread.
 */
public interface Transport {
  /** Separates a name's {@code host:port} from one of its {@code ip:port} in an endpoint. */
  String ENDPOINT_SEPARATOR = "/";

  /**
   * Starts to connect to {@code address} ({@code host:port}) and returns at once. Messages sent
   * before the connection is open are queued. A failure is reported through {@link
   * ConnectionListener#onClose}.
   */
  Connection connect(String address, Lane lane, ConnectionListener listener);

  /**
   * Passes one endpoint for each IP address of {@code address} to {@code onResult}, possibly inside
   * the call. {@link #connect} accepts each of them. A name without several IP addresses is its own
   * endpoint.
   */
  default void resolveEndpoints(String address, Consumer<List<String>> onResult) {
    onResult.accept(List.of(address));
  }

  /** Returns the grants of the certificate that a new connection would present. */
  default Set<String> getGrants() {
    return Set.of();
  }

  /** Returns whether this process presents a certificate that has expired. */
  default boolean isCertificateExpired() {
    return false;
  }
}
