package io.batondb.server.config;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.net.Address;
import java.net.InetAddress;

/** Guards the addresses that a process binds. */
public final class ListenAddresses {
  private ListenAddresses() {}

  /**
   * Refuses an address that other machines can reach, because connections are neither encrypted nor
   * authenticated.
   *
   * @throws BatonException naming {@code key}, if the host is unknown, or is not a loopback address
   *     and {@code insecure} is false
   */
  public static void requireAllowed(String key, String address, boolean insecure) {
    InetAddress host = Address.parse(key, address).resolve().getAddress();
    if (host == null) {
      throw BatonException.invalid("%s=%s names an unknown host", key, address);
    }
    if (!insecure && !host.isLoopbackAddress()) {
      throw BatonException.invalid(
          "%s=%s is not a loopback address, and connections are neither encrypted nor authenticated; pass --insecure to accept that",
          key, address);
    }
  }
}
