package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Selects the endpoint of a request by its path and method. */
final class Routes {
  /** Answers a request. It may throw instead of returning a failed future. */
  interface Endpoint {
    CompletableFuture<Response> handle(Request request);
  }

  record Route(
      HttpMethod method, List<String> pattern, List<String> parameters, Endpoint endpoint) {
    boolean matchesPath(List<String> segments) {
      boolean hasTail = pattern.getLast().endsWith("...");
      if (hasTail ? segments.size() < pattern.size() : segments.size() != pattern.size()) {
        return false;
      }
      for (int index = 0; index < pattern.size(); index++) {
        if (!pattern.get(index).startsWith("{")
            && !pattern.get(index).equals(segments.get(index))) {
          return false;
        }
      }
      return true;
    }
  }

  private final List<Route> routes = new ArrayList<>();
  private final ErrorRenderer errors;

  Routes(ErrorRenderer errors) {
    this.errors = errors;
  }

  /**
   * Adds an endpoint.
   *
   * @param path in which {@code {name}} matches one segment, and a final {@code {name}...} one or
   *     more
   * @param parameters the query parameters that it accepts
   */
  void addRoute(HttpMethod method, String path, List<String> parameters, Endpoint endpoint) {
    routes.add(new Route(method, List.of(path.substring(1).split("/", -1)), parameters, endpoint));
  }

  void addRoute(HttpMethod method, String path, Endpoint endpoint) {
    addRoute(method, path, List.of(), endpoint);
  }

  List<Route> listRoutes() {
    return List.copyOf(routes);
  }

  CompletableFuture<Response> dispatchRequest(Request request) {
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    for (Route route : routes) {
      if (route.method().equals(method) && route.matchesPath(request.target().segments())) {
        request.target().validateParameters(route.parameters());
        return route.endpoint().handle(request);
      }
    }
    return CompletableFuture.completedFuture(refuseRequest(request));
  }

  private Response refuseRequest(Request request) {
    String path = Diagnostics.describeValue(request.target().path());
    String allowedMethods =
        routes.stream()
            .filter(route -> route.matchesPath(request.target().segments()))
            .map(route -> route.method().name())
            .collect(Collectors.joining(", "));
    if (allowedMethods.isEmpty()) {
      return errors.renderFailure(
          new BatonException(
              ErrorCode.NOT_FOUND,
              "path %s does not exist; the API is under /v1/tables, /v1/status and /v1/health"
                  .formatted(path)));
    }
    String message =
        "method %s is not allowed for path %s; expected %s"
            .formatted(Diagnostics.describeValue(request.method()), path, allowedMethods);
    return errors
        .renderFailure(new HttpException(HttpException.Kind.METHOD_NOT_ALLOWED, message))
        .withHeader("allow", allowedMethods);
  }
}
