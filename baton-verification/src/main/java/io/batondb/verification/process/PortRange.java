package io.batondb.verification.process;

import io.batondb.protocol.Address;
import io.batondb.server.config.ListenAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.jspecify.annotations.Nullable;

/** The ports of one local deployment, reserved against other tests in this and other JVMs. */
public final class PortRange implements AutoCloseable {
  private static final int FIRST_BASE_PORT = Integer.getInteger("batondb.firstTestPort", 17_000);
  private static final int PORT_COUNT = 100;
  private static final int RANGE_COUNT = 20;

  /** Is bound to the base port, which a deployment does not use. */
  private final ServerSocket lock;

  private PortRange(ServerSocket lock) {
    this.lock = lock;
  }

  /** Reserves a range for a deployment of up to 3 servers per cluster. */
  public static PortRange reserve() {
    try {
      for (int index = 0; index < RANGE_COUNT; index++) {
        int basePort = FIRST_BASE_PORT + index * PORT_COUNT;
        ServerSocket lock = tryBind(basePort);
        if (lock != null) {
          if (hasFreePorts(basePort)) {
            return new PortRange(lock);
          }
          lock.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException(
        "none of the %d ranges from batondb.firstTestPort=%d is free"
            .formatted(RANGE_COUNT, FIRST_BASE_PORT));
  }

  private static boolean hasFreePorts(int basePort) throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    try {
      for (int port = basePort + 1; port < basePort + PORT_COUNT; port++) {
        ListenAddresses.requireBindable(new Address(host, port));
      }
      return true;
    } catch (BindException _) {
      return false;
    }
  }

  private static @Nullable ServerSocket tryBind(int port) throws IOException {
    try {
      return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    } catch (BindException _) {
      return null;
    }
  }

  public int getBasePort() {
    return lock.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
