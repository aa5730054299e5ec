package io.batondb.server.warmup;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A role store in memory, for nodes that share one thread. */
final class ScratchRoleStore implements RoleStore {
  /** Makes a pause long enough for writes and reads to arrive during it. */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(40);

  private final Scheduler owner;
  private final Map<String, Document> documents = new TreeMap<>();
  private final List<Consumer<Document>> watchers = new ArrayList<>();

  ScratchRoleStore(Scheduler owner) {
    this.owner = owner;
  }

  @Override
  public void watch(String path, Consumer<Document> listener) {
    Consumer<Document> watcher =
        document -> {
          if (document.path().equals(path) || document.path().startsWith(path + "/")) {
            owner.execute(() -> listener.accept(document));
          }
        };
    watchers.add(watcher);
    documents.values().forEach(watcher);
  }

  @Override
  public void read(String path, Consumer<@Nullable Document> onRead) {
    owner.execute(() -> onRead.accept(getDocument(path)));
  }

  private Document getDocument(String path) {
    return documents.getOrDefault(path, new Document(path, 0, new byte[0]));
  }

  @Override
  public void commit(List<Operation> operations, Consumer<Outcome> onOutcome) {
    owner.schedule(COMMIT_DELAY, () -> applyOperations(operations, onOutcome));
  }

  private void applyOperations(List<Operation> operations, Consumer<Outcome> onOutcome) {
    boolean matches =
        operations.stream()
            .allMatch(operation ->
                switch (operation) {
                  case Check check ->
                      getDocument(check.path()).version() == check.expectedVersion();
                  case Delete delete ->
                      getDocument(delete.path()).version() == delete.expectedVersion();
                  case Put put -> getDocument(put.path()).version() == put.expectedVersion();
                });
    for (Operation operation : operations) {
      if (matches && operation instanceof Put put) {
        var document = new Document(put.path(), put.expectedVersion() + 1, put.data());
        documents.put(put.path(), document);
        watchers.forEach(watcher -> watcher.accept(document));
      } else if (matches && operation instanceof Delete delete) {
        documents.remove(delete.path());
      }
    }
    owner.execute(() -> onOutcome.accept(matches ? Outcome.COMMITTED : Outcome.CONFLICT));
  }

  @Override
  public void readClock(Consumer<@Nullable Long> onTimeMillis) {
    owner.execute(() -> onTimeMillis.accept(owner.getWallMillis()));
  }

  @Override
  public boolean isConnected() {
    return true;
  }
}
