package io.batondb.server.config;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.net.Address;
import io.batondb.protocol.net.TransportSecurity;

/** Guards the addresses that a process binds. */
public final class ListenAddresses {
  private ListenAddresses() {}

  /**
   * Refuses an unknown host, and an address that {@code security} does not allow.
   *
   * @throws BatonException naming {@code key}
   */
  public static void requireAllowed(String key, String address, TransportSecurity security) {
    Address parsed = Address.parse(key, address);
    if (parsed.resolve().isUnresolved()) {
      throw BatonException.invalid("%s=%s names an unknown host", key, address);
    }
    security.requireAllowed(key, parsed);
  }
}
