package io.batondb.core.control;

import io.batondb.core.metadata.Documents;
import io.batondb.core.peer.DocumentUpdate;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.Responder;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Switchover;
import io.batondb.protocol.message.AdminRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Answers the operator's requests to start, await and abort a switchover. */
public final class SwitchoverRequests {
  private static final long AWAIT_MILLIS = 1000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A history document holds the request at version 1 and the result at version 2. */
  private static final long RESULT_VERSION = 2;

  private final NodeContext context;
  private final SwitchoverController controller;

  public SwitchoverRequests(NodeContext context, SwitchoverController controller) {
    this.context = context;
    this.controller = controller;
  }

  /**
   * The history document is created with the role record, so a late retry cannot start the
   * switchover again.
   */
  public void startSwitchover(AdminRequest.StartSwitchover request, Responder responder) {
    Switchover switchover = request.switchover();
    validate(switchover);
    String historyPath = Documents.getHistoryPath(switchover.id());
    DocumentUpdate.run(
        context,
        responder,
        List.of(Documents.ROLES, historyPath),
        update -> {
          if (update.getVersion(historyPath) > 0) {
            return () -> awaitResult(switchover.id(), false, responder, context.getNanoTime(), 0);
          }
          RoleRecord roles = update.get(Documents.ROLES, RoleRecord.class);
          requireStartable(roles, request);
          RoleRecord next =
              switchover.immediate()
                  ? RoleTransitions.fence(roles, switchover)
                  : RoleTransitions.startSwitchover(roles, switchover);
          update.put(Documents.ROLES, next);
          update.put(historyPath, switchover);
          return () -> responder.respond(new AdminRequest.SwitchoverResponse(null));
        });
  }

  private void validate(Switchover switchover) {
    Names.validate("switchover", switchover.id());
    Set<String> clusters = context.metadata().getRoles().roles().keySet();
    if (!clusters.contains(switchover.target())) {
      throw BatonException.invalid(
          "target=%s is not one of the clusters %s",
          Diagnostics.describeValue(switchover.target()), clusters);
    }
    if (switchover.maxPauseMillis() < 1 || switchover.timeoutMillis() < 1) {
      throw BatonException.invalid(
          "maxPauseMillis=%d and timeoutMillis=%d must be positive",
          switchover.maxPauseMillis(), switchover.timeoutMillis());
    }
    if (switchover.requestedBy().length() > Limits.MAX_KEY_BYTES) {
      throw BatonException.invalid(
          "requestedBy has %d characters; the limit is %d",
          switchover.requestedBy().length(), Limits.MAX_KEY_BYTES);
    }
  }

  private static void requireStartable(RoleRecord roles, AdminRequest.StartSwitchover request) {
    Switchover current = roles.switchover();
    if (current != null) {
      throw new BatonException(
          ErrorCode.CONFLICT,
          "switchover=%s to cluster=%s is in progress".formatted(current.id(), current.target()));
    }
    if (roles.epoch() != request.expectedEpoch()) {
      throw new BatonException(
          ErrorCode.CONFLICT,
          "epoch=%d, expected %d".formatted(roles.epoch(), request.expectedEpoch()));
    }
    if (roles.getRole(request.switchover().target()) != Role.STANDBY) {
      throw new BatonException(
          ErrorCode.CONFLICT,
          "target=%s is %s, not Standby"
              .formatted(
                  request.switchover().target(), roles.getRole(request.switchover().target())));
    }
  }

  /** Answers once switchover {@code id} has a result, which {@code abort} brings about. */
  public void awaitResult(String id, boolean abort, Responder responder) {
    Names.validate("switchover", id);
    awaitResult(id, abort, responder, context.getNanoTime(), AWAIT_MILLIS);
  }

  private void awaitResult(
      String id, boolean abort, Responder responder, long startNanos, long waitMillis) {
    Runnable retry =
        () -> {
          if (context.getElapsedMillis(startNanos) < waitMillis) {
            context
                .getScheduler()
                .schedule(
                    POLL_INTERVAL, () -> awaitResult(id, abort, responder, startNanos, waitMillis));
          } else if (abort) {
            responder.fail(
                ErrorCode.UNAVAILABLE,
                "the role store has not confirmed the end of switchover=" + id);
          } else {
            responder.respond(new AdminRequest.SwitchoverResponse(null));
          }
        };
    RoleRecord roles = context.metadata().getRoles();
    if (roles.switchover() != null && roles.switchover().id().equals(id)) {
      if (abort) {
        controller.abort(roles, "aborted by the operator");
      }
      retry.run();
      return;
    }
    context
        .environment()
        .roleStore()
        .read(
            Documents.getHistoryPath(id),
            document -> {
              if (document == null || document.version() < RESULT_VERSION) {
                retry.run();
              } else {
                RoleChange result = Json.decode(document.data(), RoleChange.class);
                responder.respond(
                    new AdminRequest.SwitchoverResponse(
                        result.withPauseMillis(
                            Math.max(result.pauseMillis(), controller.getPauseMillis(id)))));
              }
            });
  }
}
