package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.routing.PartitionWrite;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The pair's status, and this server's health checks. */
final class StatusEndpoints {
  private final Gateway gateway;
  private final String cluster;
  private final HttpApi.Health health;

  StatusEndpoints(Gateway gateway, String cluster, HttpApi.Health health) {
    this.gateway = gateway;
    this.cluster = cluster;
    this.health = health;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        HttpMethod.GET, "/v1/status", _ -> gateway.core().getStatus().thenApply(Response::ofJson));
    routes.addRoute(
        HttpMethod.GET,
        "/v1/health/active",
        _ -> runCheck(health.isActive()).thenApply(this::renderActive));
    routes.addRoute(
        HttpMethod.GET,
        "/v1/health/ready",
        _ -> runCheck(health.isReady()).thenApply(this::renderReady));
  }

  private CompletableFuture<Boolean> runCheck(BooleanSupplier check) {
    return gateway.returnToGateway(
        CompletableFuture.supplyAsync(check::getAsBoolean, health.owner()));
  }

  /**
   * The gateway learns of a role change after its server, and a load balancer must not send it
   * writes before that.
   */
  private Response renderActive(boolean active) {
    if (!active
        || gateway.router().getView() == null
        || gateway.router().findWriteRefusal(PartitionWrite.ANY_EPOCH) != null) {
      throw new BatonException(
          ErrorCode.NOT_ACTIVE,
          "this server of cluster=%s does not accept writes".formatted(cluster));
    }
    return Response.ofJson(Map.of("active", cluster));
  }

  private Response renderReady(boolean ready) {
    if (!ready || gateway.router().getView() == null) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "this server of cluster=%s has not caught up".formatted(cluster));
    }
    return Response.ofJson(Map.of("ready", true));
  }
}
