package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The latest role changes and loss reports, the newest first, as this server's cluster knows them.
 */
record HistoryEndpoints(Router router) {
  private static final int MAX_ENTRY_COUNT = 20;

  void addRoutes(Routes routes) {
    routes.addRoute(
        HttpMethod.GET,
        "/v1/history",
        _ ->
            fetchChanges(
                    getRoles().lastTransitionId(),
                    new ArrayList<>(),
                    router.computeDeadline(Gateway.REQUEST_TIMEOUT))
                .thenApply(changes -> Response.ofJson(Map.of("changes", changes))));
    routes.addRoute(
        HttpMethod.GET,
        "/v1/loss-reports",
        _ -> fetchLossReports().thenApply(reports -> Response.ofJson(Map.of("reports", reports))));
  }

  private RoleRecord getRoles() {
    PairView view = router.getView();
    if (view == null) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "the server has not yet read its pair from the role store");
    }
    return view.roles();
  }

  /** Appends the role change {@code id} and those before it to {@code changes}. */
  private CompletableFuture<List<RoleChange>> fetchChanges(
      @Nullable String id, List<RoleChange> changes, long deadline) {
    if (id == null || changes.size() == MAX_ENTRY_COUNT) {
      return CompletableFuture.completedFuture(changes);
    }
    return callServer(
            new AdminRequest.AwaitTransition(id), AdminRequest.TransitionResponse.class, deadline)
        .thenCompose(response -> {
          RoleChange change = response.result();
          if (change == null) {
            throw new BatonException(
                ErrorCode.UNAVAILABLE, "the role store has not returned role change id=" + id);
          }
          changes.add(change);
          return fetchChanges(change.previousId(), changes, deadline);
        });
  }

  private CompletableFuture<List<LossReport>> fetchLossReports() {
    long deadline = router.computeDeadline(Gateway.REQUEST_TIMEOUT);
    List<CompletableFuture<LossReport>> reports =
        getRoles().lossEpochs().reversed().stream()
            .limit(MAX_ENTRY_COUNT)
            .map(epoch ->
                callServer(new AdminRequest.GetLossReport(epoch), LossReport.class, deadline))
            .toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reports.stream().map(CompletableFuture::join).toList());
  }

  private <T extends Message> CompletableFuture<T> callServer(
      AdminRequest request, Class<T> responseType, long deadline) {
    var response = new CompletableFuture<T>();
    router.call(
        Destination.ANY_SERVER,
        request,
        responseType,
        deadline,
        response::complete,
        response::completeExceptionally);
    return response;
  }
}
