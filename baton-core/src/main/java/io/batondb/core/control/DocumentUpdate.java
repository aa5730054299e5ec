package io.batondb.core.control;

import io.batondb.core.common.Responder;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Message;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read-modify-write of role store documents, for one request. Reads may be stale, so
 * a decision stands, even one that changes nothing or fails, only once a transaction has confirmed
 * the versions that it was made from.
 */
public final class DocumentUpdate {
  private static final int MAX_ATTEMPTS = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final ControlContext context;
  private final Responder responder;
  private final List<String> paths;
  private final Function<DocumentUpdate, Runnable> decide;
  private final Map<String, RoleStore.@Nullable Document> documents = new TreeMap<>();
  private final Map<String, Object> changes = new TreeMap<>();
  private final Map<String, Object> decodedByPath = new TreeMap<>();
  private @Nullable Catalog cachedCatalog;
  private List<CachedDocument> heldCopies = List.of();
  private int attemptCount;

  private DocumentUpdate(
      ControlContext context,
      Responder responder,
      List<String> paths,
      Function<DocumentUpdate, Runnable> decide) {
    this.context = context;
    this.responder = responder;
    this.paths = paths.stream().distinct().toList();
    this.decide = decide;
  }

  /**
   * Reads {@code paths} and calls {@code decide}, again after each conflict. It returns what to run
   * once its changes are committed, or throws a {@link BatonException}. {@code responder} gets
   * every failure.
   */
  public static void run(
      ControlContext context,
      Responder responder,
      List<String> paths,
      Function<DocumentUpdate, Runnable> decide) {
    new DocumentUpdate(context, responder, paths, decide).startAttempt();
  }

  /** Returns 0 if the document does not exist. */
  public long getVersion(String path) {
    return Objects.requireNonNull(documents.get(path)).version();
  }

  public <T> T get(String path, Class<T> type) {
    if (getVersion(path) == 0) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the role store has no document at path="
              + path
              + "; if it has lost its data, run 'baton recover role-store'");
    }
    if (path.equals(Documents.CATALOG) && cachedCatalog != null) {
      return type.cast(cachedCatalog);
    }
    Object decoded = decodedByPath.get(path);
    if (!type.isInstance(decoded)) {
      decoded = Json.decode(Objects.requireNonNull(documents.get(path)).data(), type);
      decodedByPath.put(path, decoded);
    }
    return type.cast(decoded);
  }

  /** Like {@link #get}, but returns what {@link #put} has replaced the document with. */
  public <T> T getLatest(String path, Class<T> type) {
    return changes.containsKey(path) ? type.cast(changes.get(path)) : get(path, type);
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /**
   * Replaces or creates a document that was read. A {@link Message} is also published to all
   * servers.
   */
  public void put(String path, Object document) {
    changes.put(path, document);
  }

  private void startAttempt() {
    documents.clear();
    decodedByPath.clear();
    changes.clear();
    if (++attemptCount > MAX_ATTEMPTS) {
      responder.fail(ErrorCode.UNAVAILABLE, "paths=" + paths + " kept changing in the role store");
    } else {
      // The server's copy is a stale read that needs no transfer and no decoding.
      cachedCatalog = attemptCount == 1 ? context.metadata().getCatalog() : null;
      heldCopies = context.metadata().listAuditedDocuments();
      paths.forEach(this::readDocument);
    }
  }

  private void readDocument(String path) {
    if (cachedCatalog != null && path.equals(Documents.CATALOG)) {
      receiveDocument(path, new RoleStore.Document(path, cachedCatalog.version(), new byte[0]));
    } else {
      context.roleStore().read(path, document -> receiveDocument(path, document));
    }
  }

  private void receiveDocument(String path, RoleStore.@Nullable Document document) {
    documents.put(path, document);
    if (documents.size() < paths.size()) {
      return;
    }
    if (documents.containsValue(null)) {
      responder.fail(
          ErrorCode.UNAVAILABLE,
          "server=" + context.self().name() + " cannot reach the role store");
    } else {
      commitDecision(makeDecision());
    }
  }

  private Runnable makeDecision() {
    try {
      heldCopies.forEach(this::requireNotOlder);
      return decide.apply(this);
    } catch (BatonException exception) {
      changes.clear();
      return () -> responder.fail(exception);
    }
  }

  /** A change of a document that the store has rolled back would reuse its versions and ids. */
  private void requireNotOlder(CachedDocument copy) {
    if (paths.contains(copy.path()) && getVersion(copy.path()) < copy.version()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the role store has path=%s at version=%d, but this server has version=%d; if it has lost its data, run 'baton recover role-store'"
              .formatted(copy.path(), getVersion(copy.path()), copy.version()));
    }
  }

  private void commitDecision(Runnable onCommitted) {
    var operations = new ArrayList<RoleStore.Operation>();
    for (String path : paths) {
      Object change = changes.get(path);
      if (change != null) {
        operations.add(Documents.put(path, getVersion(path), change));
      } else if (getVersion(path) > 0) {
        operations.add(new RoleStore.Check(path, getVersion(path)));
      }
    }
    if (operations.size() < paths.size()) {
      confirmAbsence(onCommitted);
    } else {
      commitOperations(operations, onCommitted);
    }
  }

  /**
   * The store cannot check that a document is absent. After any transaction, however, a read is up
   * to date.
   */
  private void confirmAbsence(Runnable onConfirmed) {
    if (!changes.isEmpty()) {
      throw new IllegalStateException(
          "a change of " + changes.keySet() + " depends on an absent document of " + paths);
    }
    if (attemptCount > 1) {
      onConfirmed.run();
    } else {
      context
          .roleStore()
          .commit(
              List.of(
                  new RoleStore.Check(
                      Documents.TOPOLOGY, context.metadata().getTopology().version())),
              outcome -> {
                if (outcome == RoleStore.Outcome.UNKNOWN) {
                  responder.fail(ErrorCode.UNAVAILABLE, "the role store did not answer");
                } else {
                  startAttempt();
                }
              });
    }
  }

  private void commitOperations(List<RoleStore.Operation> operations, Runnable onCommitted) {
    List<Message> messages =
        changes.values().stream()
            .filter(Message.class::isInstance)
            .map(Message.class::cast)
            .toList();
    context.commitAndPublish(
        operations,
        messages,
        outcome -> {
          switch (outcome) {
            case COMMITTED -> onCommitted.run();
            case CONFLICT ->
                context
                    .scheduler()
                    .schedule(RETRY_DELAY.multipliedBy(attemptCount - 1), this::startAttempt);
            case UNKNOWN ->
                responder.fail(
                    changes.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                    "the role store did not answer");
          }
        });
  }
}
