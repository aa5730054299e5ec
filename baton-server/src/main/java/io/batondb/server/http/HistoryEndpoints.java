package io.batondb.server.http;

import io.batondb.client.Futures;
import io.batondb.client.RoleHistory;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The latest role changes and loss reports, the newest first, as this server's cluster knows them.
 */
record HistoryEndpoints(Router router) {
  private static final int MAX_ENTRY_COUNT = 20;

  /** Shorter than the console's timeout, so that it can show the reason. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  void addRoutes(Routes routes) {
    routes.addRoute(
        HttpMethod.GET,
        "/v1/history",
        _ ->
            confirmRoles()
                .thenCompose(this::fetchChanges)
                .thenCompose(changes ->
                    fetchActions()
                        .thenApply(actions ->
                            Response.ofJson(Map.of("changes", changes, "actions", actions)))));
    routes.addRoute(
        HttpMethod.GET,
        "/v1/loss-reports",
        _ ->
            fetchLossRoles()
                .thenCompose(this::fetchLossReports)
                .thenApply(reports -> Response.ofJson(Map.of("reports", reports))));
  }

  private RoleRecord getRoles() {
    PairView view = router.getView();
    if (view == null) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "the server has not yet read its pair from the role store");
    }
    return view.roles();
  }

  /**
   * A server answers for its catalog only after the role store or a lease has confirmed its roles.
   */
  private CompletableFuture<RoleRecord> confirmRoles() {
    return Futures.callAdmin(
            router,
            new AdminRequest.GetCatalog(),
            Catalog.class,
            router.computeDeadline(CONFIRMATION_TIMEOUT))
        .thenApply(_ -> getRoles());
  }

  /**
   * The known reports stay available in an outage, but only confirmed roles show that there is
   * none.
   */
  private CompletableFuture<RoleRecord> fetchLossRoles() {
    RoleRecord roles = getRoles();
    return roles.lossEpochs().isEmpty() ? confirmRoles() : CompletableFuture.completedFuture(roles);
  }

  private CompletableFuture<List<RoleChange>> fetchChanges(RoleRecord roles) {
    long deadlineNanos = router.computeDeadline(Gateway.REQUEST_TIMEOUT);
    return RoleHistory.fetchChanges(router, roles, MAX_ENTRY_COUNT, () -> deadlineNanos);
  }

  private CompletableFuture<List<AdminAction>> fetchActions() {
    return Futures.callAdmin(
            router,
            new AdminRequest.GetActions(MAX_ENTRY_COUNT),
            AdminRequest.ActionsResponse.class,
            router.computeDeadline(CONFIRMATION_TIMEOUT))
        .thenApply(response -> response.actions().reversed());
  }

  private CompletableFuture<List<LossReport>> fetchLossReports(RoleRecord roles) {
    long deadlineNanos = router.computeDeadline(Gateway.REQUEST_TIMEOUT);
    List<CompletableFuture<LossReport>> reports =
        roles.lossEpochs().reversed().stream()
            .limit(MAX_ENTRY_COUNT)
            .map(epoch ->
                Futures.callAdmin(
                    router,
                    new AdminRequest.GetLossReport(epoch, false),
                    LossReport.class,
                    deadlineNanos))
            .toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reports.stream().map(CompletableFuture::join).toList());
  }
}
