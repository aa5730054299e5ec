package io.batondb.cli.admin;

import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.routing.Destination;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests a switchover and follows it. The controllers carry it out, so it continues if this
 * process ends.
 */
public final class SwitchoverRunner {
  /** How long a result may be overdue, for example while a controller or the role store is down. */
  private static final Duration RESULT_GRACE_PERIOD = Duration.ofMinutes(1);

  private static final Duration WRITABLE_TIMEOUT = Duration.ofSeconds(5);

  private final PairSession session;
  private final Consumer<String> progress;

  /** {@code progress} receives a line about once a second. */
  public SwitchoverRunner(PairSession session, Consumer<String> progress) {
    this.session = session;
    this.progress = progress;
  }

  /** Returns a request with a new id, in the name of the current user. */
  public static Transition createRequest(
      String target, Duration maxPause, Duration timeout, boolean immediate) {
    return Transition.forSwitchover(
        UUID.randomUUID().toString(),
        target,
        maxPause.toMillis(),
        timeout.toMillis(),
        immediate,
        System.getProperty("user.name"),
        System.currentTimeMillis());
  }

  /** Returns the newest role record, after a server has asked all the others for their state. */
  public RoleRecord fetchRoles() throws InterruptedException {
    session.getStatus();
    return session.getView().roles();
  }

  /**
   * Starts {@code request}, or follows a switchover to the same target that is in progress. If the
   * target is Active already, the result is COMPLETED with an empty watermark.
   *
   * @throws BatonException if the outcome is unknown
   */
  public RoleChange run(Transition request) throws IOException, InterruptedException {
    RoleRecord roles = fetchRoles();
    Transition current = roles.transition();
    if (current != null && current.target().equals(request.target())) {
      progress.accept(
          "Following the switchover to %s that %s requested, with its options"
              .formatted(current.target(), current.requestedBy()));
      return followSwitchover(current);
    }
    if (current == null && request.target().equals(roles.getActive())) {
      return createResult(request, RoleChange.Outcome.COMPLETED, roles, null);
    }
    try {
      session.call(
          new AdminRequest.StartTransition(request, roles.epoch()),
          AdminRequest.TransitionResponse.class);
    } catch (BatonException exception) {
      if (exception.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        throw createOutcomeUnknown(request, exception.getMessage());
      }
      return createResult(
          request,
          RoleChange.Outcome.NOT_STARTED,
          session.getView().roles(),
          exception.getMessage());
    }
    progress.accept(
        "Switching over to %s. It continues if this command ends; 'baton switchover --abort' stops it."
            .formatted(request.target()));
    return followSwitchover(request);
  }

  /**
   * Ends {@code switchover} and returns its outcome, which is COMPLETED if the abort came too late.
   */
  public RoleChange abort(Transition switchover) throws IOException, InterruptedException {
    RoleChange result =
        session
            .call(
                new AdminRequest.AbortTransition(switchover.id()),
                AdminRequest.TransitionResponse.class)
            .result();
    return result != null ? waitUntilWritable(result) : followSwitchover(switchover);
  }

  private RoleChange followSwitchover(Transition switchover)
      throws IOException, InterruptedException {
    long timeoutMillis =
        switchover.timeoutMillis() + switchover.maxPauseMillis() + RESULT_GRACE_PERIOD.toMillis();
    long startNanos = System.nanoTime();
    var description = new SwitchoverProgress();
    String lastError = "no controller has ended it";
    for (long elapsedMillis = 0;
        elapsedMillis < timeoutMillis;
        elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000) {
      CompletableFuture<AdminRequest.StatusResponse> status =
          session.send(
              Destination.ANY_SERVER,
              _ -> new AdminRequest.GetStatus(),
              AdminRequest.StatusResponse.class,
              session.getTimeout());
      try {
        RoleChange result =
            session
                .call(
                    new AdminRequest.AwaitTransition(switchover.id()),
                    AdminRequest.TransitionResponse.class)
                .result();
        if (result != null) {
          return waitUntilWritable(result);
        }
        progress.accept(
            description.describeStatus(PairSession.await(status).status(), elapsedMillis));
      } catch (BatonException exception) {
        if (!exception.getCode().isRetryable()) {
          throw exception;
        }
        lastError = exception.getMessage();
        progress.accept("Waiting for the outcome: " + lastError);
      }
    }
    throw createOutcomeUnknown(switchover, lastError);
  }

  /**
   * Lets a script write as soon as the command has returned. The result stands even if this times
   * out.
   */
  private RoleChange waitUntilWritable(RoleChange result) throws IOException, InterruptedException {
    if (result.outcome() == RoleChange.Outcome.NOT_STARTED) {
      return result;
    }
    try {
      boolean writable =
          Polling.waitUntil(
              WRITABLE_TIMEOUT,
              () -> {
                PairStatus status =
                    PairSession.await(
                            session.send(
                                Destination.ANY_SERVER,
                                _ -> new AdminRequest.GetStatus(),
                                AdminRequest.StatusResponse.class,
                                WRITABLE_TIMEOUT))
                        .status();
                return status.epoch() > result.epoch()
                    || (status.epoch() == result.epoch() && status.writable());
              });
      if (!writable) {
        progress.accept(
            "Not every partition of %s is known to be writable yet; see 'baton status'"
                .formatted(result.active()));
      }
    } catch (BatonException exception) {
      progress.accept(
          "Cannot check that %s is writable: %s"
              .formatted(result.active(), exception.getMessage()));
    }
    return result;
  }

  private static RoleChange createResult(
      Transition request, RoleChange.Outcome outcome, RoleRecord roles, @Nullable String reason) {
    return new RoleChange(
        request,
        outcome,
        roles.epoch(),
        roles.getOwner(),
        0,
        List.of(),
        reason,
        System.currentTimeMillis(),
        null);
  }

  private static BatonException createOutcomeUnknown(Transition switchover, String cause) {
    return new BatonException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the outcome of switchover=%s is unknown, see 'baton status': %s"
            .formatted(switchover.id(), cause));
  }
}
