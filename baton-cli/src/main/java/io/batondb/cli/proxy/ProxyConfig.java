package io.batondb.cli.proxy;

import java.util.List;

/**
 * What one link process carries. All ports are on 127.0.0.1.
 *
 * @param forwardRoutes the routes of connections that the first site opens to the second
 * @param reverseRoutes the routes of connections that the second site opens to the first
 */
public record ProxyConfig(int controlPort, List<Route> forwardRoutes, List<Route> reverseRoutes) {
  /** A connection to {@code listenPort} is forwarded to {@code targetPort}. */
  public record Route(int listenPort, int targetPort) {}
}
