package io.batondb.verification.process;

import io.batondb.cli.PairSession;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import java.util.ArrayList;
import java.util.List;

/** Reads the outcomes of role changes from the pair or from a command. */
public final class RoleChangeLog {
  private RoleChangeLog() {}

  /** Returns all role changes that have an outcome, newest first. */
  public static List<RoleChange> fetchAll(PairSession session) throws InterruptedException {
    var changes = new ArrayList<RoleChange>();
    session.getStatus();
    for (String id = session.getView().roles().lastTransitionId();
        id != null;
        id = changes.getLast().previousId()) {
      changes.add(waitForOutcome(session, id));
    }
    return changes;
  }

  /** Returns the outcome of the role change {@code transitionId}, once it has one. */
  public static RoleChange waitForOutcome(PairSession session, String transitionId)
      throws InterruptedException {
    var request = new AdminRequest.AwaitTransition(transitionId);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < ProcessDeployment.TIMEOUT.toNanos()) {
      RoleChange change = session.call(request, AdminRequest.TransitionResponse.class).result();
      if (change != null) {
        return change;
      }
    }
    throw new AssertionError(
        "transitionId=%s had no outcome within timeout=%s"
            .formatted(transitionId, ProcessDeployment.TIMEOUT));
  }

  /** Returns the role change that a command has printed, after checking its exit status. */
  public static RoleChange parseResult(CommandResult result, int expectedStatus) {
    return Json.MAPPER.treeToValue(
        result.requireStatus(expectedStatus).parseJson(), RoleChange.class);
  }
}
