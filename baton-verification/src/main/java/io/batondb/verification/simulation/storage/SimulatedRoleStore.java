package io.batondb.verification.simulation.storage;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * A linearizable role store on one machine. Network conditions on that machine apply to its
 * sessions.
 */
public final class SimulatedRoleStore {
  private record Revision(long committedAtNanos, RoleStore.Document document) {}

  private record ReadLag(Predicate<Machine> machines, long nanos) {}

  private final Network network;
  private final Machine machine;
  private final NavigableMap<String, List<Revision>> revisionsByPath = new TreeMap<>();
  private final List<Consumer<RoleStore.Document>> observers = new ArrayList<>();
  private final List<Consumer<RoleStore.Document>> sessionObservers = new ArrayList<>();
  private final List<ReadLag> readLags = new ArrayList<>();
  private final Map<String, RoleStore.Document> erasedDocumentsByPath = new HashMap<>();
  private int instabilityCount;
  private int discardCount;
  private boolean lateCommitsPrevented;
  private int eraseCount;

  public SimulatedRoleStore(Network network, Machine machine) {
    this.network = network;
    this.machine = machine;
  }

  public Machine getMachine() {
    return machine;
  }

  public RoleStore openSession(SimulatedProcess process) {
    return new RoleStoreSession(this, network, process);
  }

  /**
   * Passes every later version of every document to {@code observer}, at the moment of its commit.
   */
  public void addObserver(Consumer<RoleStore.Document> observer) {
    observers.add(observer);
  }

  void addSessionObserver(Consumer<RoleStore.Document> observer) {
    addObserver(observer);
    sessionObservers.add(observer);
  }

  /** Replaces a document without a transaction, as a member with damaged data does. */
  public void corruptDocument(RoleStore.Document document) {
    revisionsByPath.put(document.path(), new ArrayList<>(List.of(new Revision(0, document))));
    sessionObservers.forEach(observer -> observer.accept(document));
  }

  /** Makes the watches and reads of {@code machines} trail the commits by {@code lag}. */
  public Scheduler.Cancellable addReadLag(Predicate<Machine> machines, Duration lag) {
    var readLag = new ReadLag(machines, lag.toNanos());
    readLags.add(readLag);
    return () -> readLags.remove(readLag);
  }

  long getReadLagNanos(Machine reader) {
    return readLags.stream()
        .filter(lag -> lag.machines().test(reader))
        .mapToLong(ReadLag::nanos)
        .sum();
  }

  /** Makes half of all transactions end with UNKNOWN. They apply at once, late or never. */
  public Scheduler.Cancellable destabilize() {
    instabilityCount++;
    return () -> instabilityCount--;
  }

  boolean isUnstable() {
    return instabilityCount > 0;
  }

  void scheduleTransaction(Duration delay, List<RoleStore.Operation> operations) {
    int expectedDiscardCount = discardCount;
    network
        .getEvents()
        .schedule(
            delay,
            () -> {
              if (discardCount == expectedDiscardCount && !lateCommitsPrevented) {
                applyTransaction(operations);
              }
            });
  }

  /** Decides that no transaction whose outcome is still open commits. */
  public void discardLateTransactions() {
    discardCount++;
  }

  /** Like {@link #discardLateTransactions}, for all until the result is cancelled. */
  public Scheduler.Cancellable preventLateCommits() {
    lateCommitsPrevented = true;
    return () -> {
      discardLateTransactions();
      lateCommitsPrevented = false;
    };
  }

  /** Loses all documents, and the notifications and transactions that are pending. */
  public void eraseDocuments() {
    getPaths().forEach(path -> erasedDocumentsByPath.put(path, getDocument(path)));
    revisionsByPath.clear();
    eraseCount++;
    discardLateTransactions();
  }

  int getEraseCount() {
    return eraseCount;
  }

  /** Restores the documents of {@code timeNanos}, and notifies no observer. */
  public void discardRevisionsAfter(long timeNanos) {
    revisionsByPath
        .values()
        .forEach(
            revisions -> revisions.removeIf(revision -> revision.committedAtNanos() > timeNanos));
  }

  /** Applies a transaction at once. As in ZooKeeper, each operation sees the earlier ones. */
  public RoleStore.Outcome applyTransaction(List<RoleStore.Operation> operations) {
    var documentsByPath = new LinkedHashMap<String, RoleStore.Document>();
    for (RoleStore.Operation operation : operations) {
      if (!hasExpectedVersion(
          operation, path -> documentsByPath.getOrDefault(path, getDocument(path)).version())) {
        return RoleStore.Outcome.CONFLICT;
      }
      if (operation instanceof RoleStore.Put put) {
        documentsByPath.put(
            put.path(), new RoleStore.Document(put.path(), put.expectedVersion() + 1, put.data()));
      } else if (operation instanceof RoleStore.Delete delete) {
        documentsByPath.put(delete.path(), new RoleStore.Document(delete.path(), 0, new byte[0]));
      }
    }
    Collection<RoleStore.Document> documents = documentsByPath.values();
    for (RoleStore.Document document : documents) {
      revisionsByPath
          .computeIfAbsent(document.path(), _ -> new ArrayList<>())
          .add(new Revision(network.getEvents().getNanoTime(), document));
    }
    documents.forEach(document ->
        (isErasedDocument(document) ? sessionObservers : observers)
            .forEach(observer -> observer.accept(document)));
    return RoleStore.Outcome.COMMITTED;
  }

  /** An exact restore of a document is no new version. */
  private boolean isErasedDocument(RoleStore.Document document) {
    RoleStore.Document erased = erasedDocumentsByPath.get(document.path());
    return erased != null
        && erased.version() == document.version()
        && Arrays.equals(erased.data(), document.data());
  }

  private static boolean hasExpectedVersion(
      RoleStore.Operation operation, ToLongFunction<String> getVersion) {
    return switch (operation) {
      case RoleStore.Check check ->
          check.expectedVersion() > 0
              && getVersion.applyAsLong(check.path()) == check.expectedVersion();
      case RoleStore.Delete delete ->
          hasExpectedVersion(
              new RoleStore.Check(delete.path(), delete.expectedVersion()), getVersion);
      case RoleStore.Put put -> getVersion.applyAsLong(put.path()) == put.expectedVersion();
    };
  }

  /** Returns the latest version of a document. */
  public RoleStore.Document getDocument(String path) {
    return getDocumentAt(path, Long.MAX_VALUE);
  }

  /** Returns the version at {@code timeNanos}. What was committed at time 0 is always visible. */
  RoleStore.Document getDocumentAt(String path, long timeNanos) {
    return revisionsByPath.getOrDefault(path, List.of()).reversed().stream()
        .filter(revision -> revision.committedAtNanos() <= Math.max(0, timeNanos))
        .map(Revision::document)
        .findFirst()
        .orElseGet(() -> new RoleStore.Document(path, 0, new byte[0]));
  }

  Set<String> getPaths() {
    return revisionsByPath.keySet();
  }
}
