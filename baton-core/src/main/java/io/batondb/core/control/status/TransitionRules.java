package io.batondb.core.control.status;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.Set;

/** The preconditions of each role change. */
public final class TransitionRules {
  private TransitionRules() {}

  /** Checks what does not depend on the current roles. */
  public static void validate(Transition request, Set<String> clusters) {
    Names.validate("transition", request.id());
    if (!clusters.contains(request.target())) {
      throw BatonException.invalid(
          "target=%s is not one of the clusters %s",
          Diagnostics.describeValue(request.target()), clusters);
    }
    if (request.kind() == Transition.Kind.SWITCHOVER
        && (request.maxPauseMillis() < 1 || request.timeoutMillis() < 1)) {
      throw BatonException.invalid(
          "maxPauseMillis=%d and timeoutMillis=%d must be positive",
          request.maxPauseMillis(), request.timeoutMillis());
    }
    if (request.requestedBy().length() > Limits.MAX_KEY_BYTES) {
      throw BatonException.invalid(
          "requestedBy has %d characters; the limit is %d",
          request.requestedBy().length(), Limits.MAX_KEY_BYTES);
    }
  }

  public static void requireStartable(RoleRecord roles, Transition request, long expectedEpoch) {
    Transition current = roles.transition();
    boolean replaces =
        (request.kind() == Transition.Kind.FAILOVER
                && roles.hasTransition(Transition.Kind.SWITCHOVER))
            || (request.kind() == Transition.Kind.REJOIN
                && request.forced()
                && roles.hasTransition(Transition.Kind.REJOIN));
    if (current != null && !replaces) {
      throw BatonException.conflict(
          "%s id=%s for cluster=%s is in progress", current.kind(), current.id(), current.target());
    }
    if (roles.epoch() != expectedEpoch) {
      throw BatonException.conflict("epoch=%d, expected %d", roles.epoch(), expectedEpoch);
    }
    Role expectedRole = request.kind() == Transition.Kind.REJOIN ? Role.OFFLINE : Role.STANDBY;
    if (roles.getRole(request.target()) != expectedRole) {
      throw BatonException.conflict(
          "cluster=%s is %s, not %s",
          request.target(), roles.getRole(request.target()), expectedRole);
    }
  }

  /** A failover stops the Active, so it starts only if the Standby can take over. */
  public static void requireFailoverPossible(Transition request, PairStatus status, long epoch) {
    if (status.epoch() != epoch) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the status is of epoch=%d, not %d".formatted(status.epoch(), epoch));
    }
    if (!status.failoverBlockers().isEmpty()) {
      // The outage may have taken the role store's leader with it, so the caller retries during the
      // election.
      throw new BatonException(ErrorCode.UNAVAILABLE, String.join("; ", status.failoverBlockers()));
    }
    if (!request.forced() && status.isReplicating()) {
      throw BatonException.conflict(
          "the Active is healthy and replicating, so a switchover would lose nothing; a failover needs --force");
    }
  }
}
