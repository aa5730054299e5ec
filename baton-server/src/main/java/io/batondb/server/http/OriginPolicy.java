package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Keeps a web page from driving the API through the browser of someone who can reach it. A browser
 * marks a request that another origin has made. A page that rebinds its own name to a loopback
 * address is not marked, but that name is in the Host header. Other clients send no marks.
 */
final class OriginPolicy {
  private static final Set<String> OWN_FETCH_SITES = Set.of("same-origin", "none");
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");

  private final String boundHost;
  private final boolean loopback;

  /**
   * Creates the policy of a listener on {@code boundHost}, which is a {@code loopback} address or
   * not.
   */
  OriginPolicy(String boundHost, boolean loopback) {
    this.boundHost = boundHost;
    this.loopback = loopback;
  }

  /** Throws FORBIDDEN unless the request is allowed. */
  void validateHeaders(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (loopback && host != null && !isLoopbackHost(host)) {
      throw createRefusal(
          "Host", host, "a server on a loopback address expects localhost or a loopback address");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw createRefusal("Origin", origin, "cross-origin requests are not allowed");
    }
    String fetchSite = headers.get("sec-fetch-site");
    if (fetchSite != null && !OWN_FETCH_SITES.contains(fetchSite)) {
      throw createRefusal("Sec-Fetch-Site", fetchSite, "cross-origin requests are not allowed");
    }
  }

  /**
   * Never resolves {@code hostHeader}, because the page's author controls what a name resolves to.
   */
  private boolean isLoopbackHost(String hostHeader) {
    String host = PORT_SUFFIX.matcher(hostHeader).replaceFirst("");
    if (host.equalsIgnoreCase(boundHost) || host.equalsIgnoreCase("localhost")) {
      return true;
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isLoopbackAddress();
  }

  private static BatonException createRefusal(String header, String value, String reason) {
    return new BatonException(
        ErrorCode.FORBIDDEN,
        "%s=%s is refused: %s".formatted(header, Diagnostics.describeValue(value), reason));
  }
}
