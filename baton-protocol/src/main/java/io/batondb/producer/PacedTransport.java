package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.FenceNotice;
import io.batondb.protocol.message.ForwardingNotice;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Dials a gateway's connections to servers, whose flushes one {@link SendPacer} limits.
 *
 * @param intervalNanos supplies the interval, which derives from that of {@code pacer}
 * @param onFenceNotice runs for each {@link FenceNotice}
 */
public record PacedTransport(
    Transport transport,
    Scheduler scheduler,
    SendPacer pacer,
    LongSupplier intervalNanos,
    Runnable onFenceNotice)
    implements Transport {
  @Override
  public Connection connect(String address, Lane lane, ConnectionListener listener) {
    var adapter =
        new ListenerAdapter(listener) {
          @Override
          public void onMessage(Connection connection, Message message) {
            if (message instanceof FenceNotice) {
              onFenceNotice.run();
            } else {
              super.onMessage(connection, message);
            }
          }
        };
    Connection socket = transport.connect(address, lane, adapter);
    socket.send(new ForwardingNotice());
    return adapter.setSource(
        new PacedConnection(socket, scheduler, intervalNanos) {
          @Override
          public void send(Message message) {
            pacer.countRequest(this);
            super.send(message);
          }
        });
  }

  @Override
  public Set<String> getGrants() {
    return transport.getGrants();
  }

  /** Names the wrapper of a connection as the source of that connection's events. */
  static class ListenerAdapter implements ConnectionListener {
    private final ConnectionListener listener;
    private @Nullable Connection source;

    ListenerAdapter(ConnectionListener listener) {
      this.listener = listener;
    }

    <T extends Connection> T setSource(T wrapper) {
      source = wrapper;
      return wrapper;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      listener.onMessage(Objects.requireNonNull(source), message);
    }

    @Override
    public void onClose(Connection connection) {
      listener.onClose(Objects.requireNonNull(source));
    }
  }
}
