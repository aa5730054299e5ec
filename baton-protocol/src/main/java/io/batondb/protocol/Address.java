package io.batondb.protocol;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A {@code host:port} pair. An IPv6 host is written in brackets. */
public record Address(String host, int port) {
  private static final Pattern FORMAT =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /**
   * Parses {@code text} without resolving the host.
   *
   * @param parameter the name under which an error reports {@code text}
   * @throws BatonException if {@code text} is malformed
   */
  public static Address parse(String parameter, String text) {
    return find(text)
        .orElseThrow(() ->
            BatonException.invalid(
                "%s=%s must be host:port, with a port from 1 to %d", parameter, text, MAX_PORT));
  }

  /** Returns empty if {@code text} is malformed. */
  public static Optional<Address> find(String text) {
    var matcher = FORMAT.matcher(text);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    return port < 1 || port > MAX_PORT
        ? Optional.empty()
        : Optional.of(
            new Address(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port));
  }

  /**
   * Returns the address to dial for {@code address}: its entry in {@code addressMap}, or itself.
   */
  public static Address translate(String address, Map<String, String> addressMap) {
    return parse("address", addressMap.getOrDefault(address, address));
  }

  /** Looks the host up, which may block. The result is unresolved if the host is unknown. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** Like {@link #resolve}, with every IP address of the host. */
  public List<InetSocketAddress> resolveAll() {
    try {
      return Stream.of(InetAddress.getAllByName(host))
          .map(resolved -> new InetSocketAddress(resolved, port))
          .distinct()
          .toList();
    } catch (UnknownHostException e) {
      return List.of(InetSocketAddress.createUnresolved(host, port));
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
