package io.batondb.verification.simulation.storage;

import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's connection to a {@link SimulatedRoleStore}. */
final class RoleStoreSession implements RoleStore {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(300);
  private static final long MAX_LATE_COMMIT_MILLIS = 8000;

  private record Watch(String path, Consumer<Document> listener) {
    boolean covers(String documentPath) {
      return documentPath.equals(path) || documentPath.startsWith(path + "/");
    }
  }

  private record Notification(long dueNanos, Runnable delivery) {}

  private final SimulatedRoleStore store;
  private final Network network;
  private final EventQueue events;
  private final SimulatedProcess process;
  private final List<Watch> watches = new ArrayList<>();
  private final Queue<Notification> notifications = new ArrayDeque<>();
  private boolean connected;
  private long lastCommitNanos;

  RoleStoreSession(SimulatedRoleStore store, Network network, SimulatedProcess process) {
    this.store = store;
    this.network = network;
    this.process = process;
    events = network.getEvents();
    store.addSessionObserver(document ->
        watches.stream()
            .filter(watch -> watch.covers(document.path()))
            .forEach(watch ->
                queueNotification(watch, document, store.getReadLagNanos(process.getMachine()))));
    probeConnection();
  }

  private void probeConnection() {
    connected = canSend() && canReceive();
    deliverNotifications();
    process.schedule(PROBE_INTERVAL, this::probeConnection);
  }

  private boolean canSend() {
    return !network.isBlocked(process.getMachine(), store.getMachine(), Lane.CONTROL);
  }

  private boolean canReceive() {
    return !network.isBlocked(store.getMachine(), process.getMachine(), Lane.CONTROL);
  }

  private long drawDelayNanos() {
    return network.drawDelayNanos(process.getMachine(), store.getMachine(), Lane.CONTROL);
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  @Override
  public void watch(String path, Consumer<Document> listener) {
    var watch = new Watch(path, listener);
    watches.add(watch);
    long lagNanos = store.getReadLagNanos(process.getMachine());
    List<String> paths = store.getPaths().stream().filter(watch::covers).toList();
    for (String documentPath : paths) {
      Document visible = store.getDocumentAt(documentPath, events.getNanoTime() - lagNanos);
      if (visible.version() > 0) {
        queueNotification(watch, visible, 0);
      }
    }
    // Repeats the latest versions once the lag has passed, behind the initial versions of all
    // watches.
    process.execute(() ->
        paths.forEach(
            documentPath -> queueNotification(watch, store.getDocument(documentPath), lagNanos)));
  }

  private void queueNotification(Watch watch, Document document, long lagNanos) {
    if (process.isAlive()) {
      long delayNanos = drawDelayNanos() + lagNanos;
      int eraseCount = store.getEraseCount();
      notifications.add(
          new Notification(
              events.getNanoTime() + delayNanos,
              () -> {
                if (store.getEraseCount() == eraseCount) {
                  watch.listener().accept(document);
                }
              }));
      events.scheduleNanos(delayNanos, this::deliverNotifications);
    }
  }

  private void deliverNotifications() {
    while (!notifications.isEmpty()
        && notifications.element().dueNanos() <= events.getNanoTime()
        && canReceive()) {
      process.execute(notifications.remove().delivery());
    }
  }

  @Override
  public void read(String path, Consumer<@Nullable Document> onRead) {
    var response = new Response(() -> onRead.accept(null));
    events.scheduleNanos(
        drawDelayNanos(),
        () -> {
          if (canSend()) {
            Document document =
                store.getDocumentAt(
                    path,
                    Math.max(
                        lastCommitNanos,
                        events.getNanoTime() - store.getReadLagNanos(process.getMachine())));
            response.send(() -> onRead.accept(document));
          }
        });
  }

  @Override
  public void commit(List<Operation> operations, Consumer<Outcome> onOutcome) {
    Runnable reportUnknown = () -> onOutcome.accept(Outcome.UNKNOWN);
    var response = new Response(reportUnknown);
    events.scheduleNanos(
        drawDelayNanos(),
        () -> {
          if (canSend() && !(store.isUnstable() && events.drawChance(0.5))) {
            Outcome outcome = store.applyTransaction(operations);
            lastCommitNanos = events.getNanoTime();
            response.send(() -> onOutcome.accept(outcome));
            return;
          }
          if (canSend()) {
            response.send(reportUnknown);
          }
          if (events.drawChance(0.5)) {
            store.scheduleTransaction(events.drawDuration(1, MAX_LATE_COMMIT_MILLIS), operations);
          }
        });
  }

  @Override
  public void readClock(Consumer<@Nullable Long> onTimeMillis) {
    var response = new Response(() -> onTimeMillis.accept(null));
    events.scheduleNanos(
        drawDelayNanos(),
        () -> {
          if (canSend()) {
            long timeMillis = store.getMachine().getWallMicros() / 1000;
            response.send(() -> onTimeMillis.accept(timeMillis));
          }
        });
  }

  /** Runs exactly one of a request's answer and its timeout. */
  private final class Response {
    private boolean finished;

    Response(Runnable onTimeout) {
      process.schedule(REQUEST_TIMEOUT, () -> finish(onTimeout));
    }

    void send(Runnable answer) {
      events.scheduleNanos(
          drawDelayNanos(),
          () -> {
            if (canReceive()) {
              process.execute(() -> finish(answer));
            }
          });
    }

    private void finish(Runnable callback) {
      if (!finished) {
        finished = true;
        callback.run();
      }
    }
  }
}
