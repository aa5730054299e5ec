package io.batondb.server.rolestore;

import io.batondb.protocol.Address;
import io.batondb.server.TestAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** A TCP proxy that can silently discard the bytes of either direction. */
final class DroppingProxy implements AutoCloseable {
  private final String address = TestAddresses.allocateAddress();
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile boolean droppingRequests;
  private volatile boolean droppingResponses;

  DroppingProxy(String target) {
    try {
      listener = new ServerSocket();
      listener.bind(Address.parse("address", address).resolve());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        acceptConnection(Address.parse("target", target));
      }
    });
  }

  String getAddress() {
    return address;
  }

  void setDropping(boolean requests, boolean responses) {
    droppingRequests = requests;
    droppingResponses = responses;
  }

  /** Forwards again. Open connections have lost bytes, so they are closed. */
  void heal() {
    setDropping(false, false);
    sockets.forEach(DroppingProxy::closeQuietly);
  }

  private void acceptConnection(Address target) {
    var upstream = new Socket();
    Socket downstream = upstream;
    try {
      downstream = listener.accept();
      sockets.add(downstream);
      upstream.connect(target.resolve());
      startCopying(downstream, upstream, () -> droppingRequests);
      startCopying(upstream, downstream, () -> droppingResponses);
    } catch (IOException e) {
      closeQuietly(downstream);
      closeQuietly(upstream);
    }
  }

  private static void startCopying(Socket source, Socket destination, BooleanSupplier dropping) {
    Thread.startVirtualThread(() -> {
      byte[] buffer = new byte[8192];
      try {
        destination.setTcpNoDelay(true);
        for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
          destination.getOutputStream().write(buffer, 0, dropping.getAsBoolean() ? 0 : count);
        }
      } catch (IOException expected) {
        // A reset ends the connection like an end of stream.
      }
      closeQuietly(source);
      closeQuietly(destination);
    });
  }

  private static void closeQuietly(AutoCloseable socket) {
    try {
      socket.close();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    closeQuietly(listener);
    heal();
  }
}
