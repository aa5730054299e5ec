package io.batondb.cli.admin;

import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.schema.Catalog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests a role change and follows it. The controllers carry it out, so it continues if this
 * process ends.
 */
public final class TransitionRunner {
  /** How long a result may be overdue, for example while a controller or the role store is down. */
  private static final Duration RESULT_GRACE_PERIOD = Duration.ofMinutes(1);

  private static final Duration WRITABLE_TIMEOUT = Duration.ofSeconds(5);

  private final PairSession session;
  private final Consumer<String> progress;

  /** {@code progress} receives a line about once a second. */
  public TransitionRunner(PairSession session, Consumer<String> progress) {
    this.session = session;
    this.progress = progress;
  }

  /** Returns a switchover request with a new id, in the name of the current user. */
  public static Transition createSwitchover(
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

  /** Like {@link #createSwitchover}, for a {@code kind} that has no time limits. */
  public static Transition createRequest(Transition.Kind kind, String target, boolean forced) {
    return new Transition(
        UUID.randomUUID().toString(),
        kind,
        target,
        forced,
        System.getProperty("user.name"),
        System.currentTimeMillis());
  }

  /** Returns the newest role record, after a server has asked all the others for their state. */
  public RoleRecord fetchRoles() throws InterruptedException {
    session.getStatus();
    return session.getView().roles();
  }

  /**
   * Returns the role record that the role store or a lease confirms. Only that can show that
   * nothing is to be done.
   *
   * @throws BatonException if no server of {@code destination} can confirm one
   */
  RoleRecord confirmRoles(Destination destination) throws InterruptedException {
    // A server confirms all its documents for this request, and pushes its role record.
    session.call(destination, new AdminRequest.GetCatalog(), Catalog.class);
    return session.getView().roles();
  }

  /** Like {@link #run(Transition, Long)}, at whatever the epoch is. */
  public RoleChange run(Transition request) throws IOException, InterruptedException {
    return run(request, null);
  }

  /**
   * Starts {@code request}, or follows an equal role change that is in progress. If the target has
   * its role already, the result is COMPLETED and has a reason.
   *
   * @throws BatonException if the outcome is unknown
   */
  public RoleChange run(Transition request, @Nullable Long expectedEpoch)
      throws IOException, InterruptedException {
    RoleRecord roles;
    try {
      roles = request.kind() == Transition.Kind.FAILOVER ? fetchTargetRoles(request) : fetchRoles();
      if (isFulfilled(request, roles)) {
        roles = confirmRoles(getDestination(request));
      }
      // An earlier expectedEpoch is that of a repeated command.
      if (isFulfilled(request, roles)
          && (expectedEpoch == null || expectedEpoch <= roles.epoch())) {
        return createResult(
            request,
            RoleChange.Outcome.COMPLETED,
            request.target() + " is already " + getGoalRole(request));
      }
    } catch (BatonException exception) {
      return createResult(request, RoleChange.Outcome.NOT_STARTED, exception.getMessage());
    }
    Transition current = roles.transition();
    if (current != null && isSameChange(current, request)) {
      progress.accept(
          "Following the %s that %s requested, with its options"
              .formatted(current.describe(), current.requestedBy()));
      return followTransition(current);
    }
    return startTransition(
        AdminRequest.StartTransition.create(
            request, Objects.requireNonNullElse(expectedEpoch, roles.epoch()), roles));
  }

  /**
   * A server pushes its role record before it answers. Unlike a status, a ping waits for no silent
   * server.
   */
  private RoleRecord fetchTargetRoles(Transition request) throws InterruptedException {
    session.call(getDestination(request), new Ping(), Ping.class);
    return session.getView().roles();
  }

  /** A failover must not depend on the old Active, which may be silent or cut off. */
  private static Destination getDestination(Transition transition) {
    return transition.kind() == Transition.Kind.FAILOVER
        ? new Destination.AnyServer(transition.target())
        : Destination.ANY_SERVER;
  }

  private static boolean isFulfilled(Transition request, RoleRecord roles) {
    return roles.transition() == null
        && roles.getRole(request.target()) == getGoalRole(request)
        && !isDiscard(request);
  }

  private static Role getGoalRole(Transition request) {
    return switch (request.kind()) {
      case SWITCHOVER, FAILOVER -> Role.ACTIVE;
      case OFFLINE -> Role.OFFLINE;
      case REJOIN -> Role.STANDBY;
    };
  }

  /** A rejoin that discards replaces one that does not. */
  private static boolean isSameChange(Transition current, Transition request) {
    return current.kind() == request.kind()
        && current.target().equals(request.target())
        && (isDiscard(current) || !isDiscard(request));
  }

  private static boolean isDiscard(Transition transition) {
    return transition.kind() == Transition.Kind.REJOIN && transition.forced();
  }

  private RoleChange startTransition(AdminRequest.StartTransition start)
      throws IOException, InterruptedException {
    Transition request = start.transition();
    try {
      session.call(getDestination(request), start, AdminRequest.TransitionResponse.class);
    } catch (BatonException exception) {
      if (exception.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        throw createOutcomeUnknown(request, exception.getMessage());
      }
      return createResult(request, RoleChange.Outcome.NOT_STARTED, exception.getMessage());
    }
    if (request.kind() != Transition.Kind.OFFLINE) {
      progress.accept(
          "Started the %s. It continues if this command ends; 'baton %s --abort' stops it."
              .formatted(request.describe(), request.kind()));
    }
    return followTransition(request);
  }

  /**
   * Ends {@code transition} and returns its outcome, which is COMPLETED if the abort came too late.
   */
  public RoleChange abort(Transition transition) throws IOException, InterruptedException {
    RoleChange result =
        session
            .call(
                new AdminRequest.AbortTransition(transition.id()),
                AdminRequest.TransitionResponse.class)
            .result();
    return result != null ? waitUntilWritable(result) : followTransition(transition);
  }

  /** A rejoin may copy all data, so it has no timeout. */
  private RoleChange followTransition(Transition transition)
      throws IOException, InterruptedException {
    long timeoutMillis =
        transition.kind() == Transition.Kind.REJOIN
            ? Long.MAX_VALUE
            : transition.timeoutMillis()
                + transition.maxPauseMillis()
                + RESULT_GRACE_PERIOD.toMillis();
    long startNanos = System.nanoTime();
    var description =
        new TransitionProgress(transition, session.getView().topology().partitionCount());
    Destination destination = getDestination(transition);
    String lastError = "no controller has ended it";
    while ((System.nanoTime() - startNanos) / 1_000_000 < timeoutMillis) {
      try {
        RoleChange result =
            session
                .call(
                    destination,
                    new AdminRequest.AwaitTransition(transition.id()),
                    AdminRequest.TransitionResponse.class)
                .result();
        if (result != null) {
          return waitUntilWritable(result);
        }
        progress.accept(
            description.describeStatus(
                PairSession.await(session.requestStatus(destination, session.getTimeout())),
                (System.nanoTime() - startNanos) / 1_000_000));
      } catch (BatonException exception) {
        if (!exception.getCode().isRetryable()) {
          throw exception;
        }
        lastError = exception.getMessage();
        progress.accept("Waiting for the outcome: " + lastError);
      }
    }
    throw createOutcomeUnknown(transition, lastError);
  }

  /**
   * Lets a script write as soon as the command has returned. The result stands even if this times
   * out.
   */
  private RoleChange waitUntilWritable(RoleChange result) throws IOException, InterruptedException {
    if (result.outcome() == RoleChange.Outcome.NOT_STARTED
        || result.outcome() == RoleChange.Outcome.REPLACED
        || getGoalRole(result.request()) != Role.ACTIVE) {
      return result;
    }
    Destination destination =
        result.outcome() == RoleChange.Outcome.COMPLETED
            ? getDestination(result.request())
            : Destination.ANY_SERVER;
    try {
      boolean writable =
          Polling.waitUntil(
              WRITABLE_TIMEOUT,
              () -> {
                PairStatus status =
                    PairSession.await(session.requestStatus(destination, WRITABLE_TIMEOUT));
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

  /**
   * Returns for how long a switchover to {@code target} would refuse writes now, or null if that is
   * unknown.
   */
  public @Nullable Long predictPauseMillis(String target) throws InterruptedException {
    return session
        .call(
            new Destination.AnyServer(target),
            new AdminRequest.PredictPause(),
            AdminRequest.PausePrediction.class)
        .pauseMillis();
  }

  private RoleChange createResult(
      Transition request, RoleChange.Outcome outcome, @Nullable String reason)
      throws InterruptedException {
    RoleRecord roles = session.getView().roles();
    return new RoleChange(
        request,
        outcome,
        roles.epoch(),
        roles.getOwner(),
        0,
        List.of(),
        reason,
        System.currentTimeMillis(),
        null,
        null);
  }

  private static BatonException createOutcomeUnknown(Transition transition, String cause) {
    return new BatonException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the outcome of %s id=%s is unknown, see 'baton status': %s"
            .formatted(transition.kind(), transition.id(), cause));
  }
}
