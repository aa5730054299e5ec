package io.batondb.core.node;

import io.batondb.core.control.port.RoleStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A role store that responds at {@link ManualScheduler#runTasks}. A watch misses every change. */
public final class ManualRoleStore implements RoleStore {
  private final ManualScheduler scheduler;
  private final Map<String, Document> documentsByPath = new HashMap<>();
  private boolean connected = true;
  private int transactionCount;

  public ManualRoleStore(ManualScheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setConnected(boolean next) {
    connected = next;
  }

  public int getTransactionCount() {
    return transactionCount;
  }

  private Document getDocument(String path) {
    return documentsByPath.getOrDefault(path, new Document(path, 0, new byte[0]));
  }

  @Override
  public void watch(String path, Consumer<Document> listener) {
    listener.accept(getDocument(path));
  }

  @Override
  public void read(String path, Consumer<@Nullable Document> onRead) {
    scheduler.execute(() -> onRead.accept(getDocument(path)));
  }

  @Override
  public void commit(List<Operation> operations, Consumer<Outcome> onOutcome) {
    transactionCount++;
    var previous = Map.copyOf(documentsByPath);
    for (Operation operation : operations) {
      if (!hasExpectedVersion(operation)) {
        documentsByPath.clear();
        documentsByPath.putAll(previous);
        scheduler.execute(() -> onOutcome.accept(Outcome.CONFLICT));
        return;
      }
      if (operation instanceof Put put) {
        documentsByPath.put(
            put.path(), new Document(put.path(), put.expectedVersion() + 1, put.data()));
      }
    }
    scheduler.execute(() -> onOutcome.accept(Outcome.COMMITTED));
  }

  private boolean hasExpectedVersion(Operation operation) {
    return operation instanceof Put put
        ? getDocument(put.path()).version() == put.expectedVersion()
        : operation instanceof Check check
            && getDocument(check.path()).version() == check.expectedVersion();
  }

  @Override
  public void readClock(Consumer<@Nullable Long> onTimeMillis) {
    scheduler.execute(() -> onTimeMillis.accept(scheduler.getTrueMicros() / 1000));
  }

  @Override
  public boolean isConnected() {
    return connected;
  }
}
