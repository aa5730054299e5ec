package io.batondb.server.config;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.transport.TransportSecurity;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;

/** Guards the addresses that a process binds. */
public final class ListenAddresses {
  private ListenAddresses() {}

  /**
   * Binds {@code address} and releases it, so that the exception says why a listener could not.
   *
   * <p>The socket does not listen. A process that another thread is starting holds a copy of it for
   * a moment, and a listening copy would block the next bind.
   */
  public static void requireBindable(Address address) throws IOException {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(address.resolve());
    }
  }

  /**
   * Refuses an unknown host, and an address that {@code security} does not allow. A renewed
   * certificate must then keep that host.
   *
   * @throws BatonException naming {@code key}
   */
  public static void requireAllowed(String key, String address, TransportSecurity security) {
    Address parsed = Address.parse(key, address);
    if (parsed.resolve().isUnresolved()) {
      throw BatonException.invalid("%s=%s names an unknown host", key, address);
    }
    security.requireAllowed(key, parsed);
    Optional.ofNullable(security.getTlsDirectory()).ifPresent(tls -> tls.addOwnHost(parsed.host()));
  }
}
