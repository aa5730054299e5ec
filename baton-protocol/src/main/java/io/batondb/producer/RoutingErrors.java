package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The errors that a router raises itself, without a server's answer. */
final class RoutingErrors {
  private static final int MAX_DESCRIBED_PROBLEM_COUNT = 6;

  private RoutingErrors() {}

  /** Returns the state of the first few unresponsive connections. */
  static Stream<String> describeProblems(List<ServerConnection> connections) {
    return connections.stream()
        .filter(connection -> !connection.isResponsive())
        .limit(MAX_DESCRIBED_PROBLEM_COUNT)
        .map(ServerConnection::describeProblem);
  }

  /** Returns the error for a request that had no effect by its deadline. */
  static BatonException createTimeout(
      @Nullable Failure lastFailure, @Nullable PairView view, List<String> connectionProblems) {
    var message = new StringBuilder("the deadline passed");
    ErrorCode code = ErrorCode.UNAVAILABLE;
    if (lastFailure != null) {
      message.append("; last error: ").append(lastFailure.message());
      if (lastFailure.code() == ErrorCode.NOT_ACTIVE
          || lastFailure.code() == ErrorCode.OVERLOADED) {
        code = lastFailure.code();
      }
    }
    if (view != null && view.roles().getActive() == null) {
      code = ErrorCode.NOT_ACTIVE;
      message.append("; no cluster is Active: roles=").append(view.roles().roles());
    }
    connectionProblems.forEach(problem -> message.append("; ").append(problem));
    return new BatonException(code, message.toString());
  }

  static BatonException createOutcomeUnknown(BatonException cause) {
    return new OutcomeUnknownException("the request may have been applied: " + cause.getMessage());
  }

  static BatonException createNotActive(String cluster, RoleRecord roles) {
    return new BatonException(
        ErrorCode.NOT_ACTIVE,
        "cluster=%s has role=%s at epoch=%d"
            .formatted(cluster, roles.getRole(cluster), roles.epoch()));
  }
}
