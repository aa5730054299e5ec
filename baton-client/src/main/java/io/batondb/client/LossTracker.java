package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the {@link LossReport}s that the role record lists. It runs on the router's thread. */
final class LossTracker {
  private final Router router;

  LossTracker(Router router) {
    this.router = router;
  }

  /**
   * Returns the report of every failover that promoted a cluster before this call. A strong read
   * comes first, because the view may be stale, and the server that answers it has pushed its role
   * record by then.
   */
  CompletableFuture<List<LossReport>> fetchReports(long deadlineNanos) {
    var result = new CompletableFuture<List<LossReport>>();
    new RoleProbe(
            router,
            deadlineNanos,
            () ->
                fetchRemainingReports(
                    listLossEpochs(getRoles()), new ArrayList<>(), deadlineNanos, result),
            result::completeExceptionally)
        .start();
    return result;
  }

  /**
   * Replaces each receipt of {@code results} that a report covers with an error. The listeners may
   * have had that report already, before the application could keep the receipt. Sending the row
   * again could overwrite a later write of the caller.
   */
  CompletableFuture<List<WriteResult>> rejectLostReceipts(
      List<WriteResult> results, long deadlineNanos) {
    long lossEpoch = router.getView() == null ? 0 : getRoles().getLastLossEpoch();
    if (results.stream().noneMatch(result -> precedesEpoch(result, lossEpoch))) {
      return CompletableFuture.completedFuture(results);
    }
    var rejection =
        new WriteResult(
            null,
            new OutcomeUnknownException(
                "the row was acknowledged before the loss at epoch=%d, and may be lost; write it again"
                    .formatted(lossEpoch)));
    return fetchReports(deadlineNanos)
        .handle((reports, failure) ->
            results.stream()
                .map(result ->
                    precedesEpoch(result, lossEpoch)
                            && (failure != null
                                || getLossStatus(reports, result.getReceiptOrThrow())
                                    != LossStatus.NOT_LOST)
                        ? rejection
                        : result)
                .toList())
        .thenCompose(checked ->
            getRoles().getLastLossEpoch() == lossEpoch
                ? CompletableFuture.completedFuture(checked)
                : rejectLostReceipts(checked, deadlineNanos));
  }

  private static boolean precedesEpoch(WriteResult result, long epoch) {
    Receipt receipt = result.receipt();
    return receipt != null && receipt.epoch() < epoch;
  }

  /** Throws NOT_FOUND if only a retired report could tell. */
  static boolean isLost(List<LossReport> reports, Receipt receipt) {
    return reports.stream()
        .sorted(Comparator.comparing(LossReport::isRetired))
        .anyMatch(report -> report.isLost(receipt));
  }

  static LossStatus getLossStatus(List<LossReport> reports, Receipt receipt) {
    return reports.stream()
        .map(report -> report.getLossStatus(receipt))
        .max(Comparator.naturalOrder())
        .orElse(LossStatus.NOT_LOST);
  }

  private RoleRecord getRoles() {
    return Objects.requireNonNull(router.getView()).roles();
  }

  /**
   * Includes the epoch of a failover that has promoted its target, and is about to store its
   * report.
   */
  private static List<Long> listLossEpochs(RoleRecord roles) {
    List<Long> epochs = listStoredEpochs(roles);
    if (roles.getLastLossEpoch() > 0 && !epochs.contains(roles.getLastLossEpoch())) {
      epochs.add(roles.getLastLossEpoch());
    }
    return epochs;
  }

  /** Begins with the epoch of the last retired report, if there is one. */
  private static List<Long> listStoredEpochs(RoleRecord roles) {
    var epochs = new ArrayList<>(roles.lossEpochs());
    if (roles.retiredLossEpoch() > 0) {
      epochs.add(0, roles.retiredLossEpoch());
    }
    return epochs;
  }

  private void fetchRemainingReports(
      List<Long> epochs,
      List<LossReport> reports,
      long deadlineNanos,
      CompletableFuture<List<LossReport>> result) {
    if (reports.size() == epochs.size()) {
      result.complete(List.copyOf(reports));
      return;
    }
    fetchReport(
        epochs.get(reports.size()),
        deadlineNanos,
        report -> {
          reports.add(report);
          fetchRemainingReports(epochs, reports, deadlineNanos, result);
        },
        failure -> {
          if (epochs.get(reports.size()) <= getRoles().retiredLossEpoch()) {
            fetchRemainingReports(
                listLossEpochs(getRoles()), new ArrayList<>(), deadlineNanos, result);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private Scheduler.Cancellable fetchReport(
      long epoch,
      long deadlineNanos,
      Consumer<LossReport> onReport,
      Consumer<BatonException> onFailure) {
    if (epoch <= getRoles().retiredLossEpoch()) {
      return router
          .getScheduler()
          .schedule(Duration.ZERO, () -> onReport.accept(LossReport.forRetired(epoch)));
    }
    return router.call(
        Destination.ANY_SERVER,
        new AdminRequest.GetLossReport(epoch, false),
        LossReport.class,
        deadlineNanos,
        onReport,
        onFailure);
  }

  Scheduler.Cancellable addListener(Consumer<LossReport> listener) {
    var subscription = new Subscription(listener);
    Optional.ofNullable(router.getView()).ifPresent(subscription::handleView);
    Scheduler.Cancellable viewListener = router.addViewListener(subscription::handleView);
    return () -> {
      subscription.cancelled = true;
      viewListener.cancel();
    };
  }

  /**
   * Servers do not push reports, so each new role record causes a fetch of those that were not
   * final.
   */
  private final class Subscription {
    private final Consumer<LossReport> listener;
    private final Map<Long, Boolean> finalityByEpoch = new HashMap<>();
    private long roleVersion = -1;
    private Scheduler.@Nullable Cancellable call;
    volatile boolean cancelled;

    Subscription(Consumer<LossReport> listener) {
      this.listener = listener;
    }

    void handleView(PairView view) {
      if (view.roles().version() != roleVersion) {
        roleVersion = view.roles().version();
        finalityByEpoch.keySet().removeIf(epoch -> epoch < view.roles().retiredLossEpoch());
        if (call != null) {
          call.cancel();
        }
        fetchReportAfter(0);
      }
    }

    private void fetchReportAfter(long previousEpoch) {
      call =
          listStoredEpochs(getRoles()).stream()
              .filter(epoch -> epoch > previousEpoch && !finalityByEpoch.getOrDefault(epoch, false))
              .findFirst()
              .map(epoch ->
                  fetchReport(
                      epoch, Router.NO_DEADLINE, this::deliverReport, failure -> call = null))
              .orElse(null);
    }

    private void deliverReport(LossReport report) {
      if (cancelled) {
        return;
      }
      Boolean wasFinal = finalityByEpoch.put(report.epoch(), report.isFinal());
      fetchReportAfter(report.epoch());
      if (wasFinal == null || report.isFinal()) {
        listener.accept(report);
      }
    }
  }
}
