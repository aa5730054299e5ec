package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the {@link ActionLog}, and appends the actions that {@link ChangeGuard} does not commit.
 * Those are mostly last resorts, so they never wait for their entry.
 */
record ActionHistory(ControlContext context, ChangeQueue queue) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActionHistory.class);

  /** An equal action within this time is a retry, or another step of the same command. */
  private static final long REPETITION_MILLIS = 60_000;

  void respondWithActions(int limit, Responder responder) {
    DocumentUpdate.run(
        context,
        responder,
        List.of(Documents.ACTIONS),
        update -> {
          ActionLog log = ActionLog.read(update).keepLatest(Math.max(0, limit));
          return () ->
              responder.respond(
                  new AdminRequest.ActionsResponse(List.copyOf(log.actions()), log.truncated()));
        });
  }

  /** Returns a responder that records {@code request} if its response shows an effect. */
  Responder recordResult(
      AdminRequest.Action request, @Nullable String certificate, Responder responder) {
    return responder.mapResponse(response -> {
      AdminAction action =
          new ActionFactory(context.getTimeMillis(), certificate).describeResult(request, response);
      if (action != null) {
        appendAction(action);
      }
      return response;
    });
  }

  private void appendAction(AdminAction action) {
    var failureLogger =
        new Responder(
            failure ->
                LOGGER.warn("the history may lack {}: {}", action, ((Failure) failure).message()),
            context.metadata()::findView);
    queue.submitChange(
        List.of(),
        failureLogger,
        batch -> {
          if (ActionLog.read(batch.getUpdate()).keepLatest(1).actions().stream()
              .noneMatch(last -> isRepetition(last, action))) {
            batch.addAction(action);
          }
          return () -> {};
        });
  }

  private static boolean isRepetition(AdminAction last, AdminAction next) {
    return next.timeMillis() - last.timeMillis() < REPETITION_MILLIS
        && last.describe().equals(next.describe())
        && last.detail().equals(next.detail())
        && Objects.equals(last.certificate(), next.certificate());
  }
}
