package io.batondb.verification.simulation.workload;

import io.batondb.client.Change;
import io.batondb.client.ChangeOptions;
import io.batondb.client.ChangeRead;
import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a table's change feed until it is stopped, and continues after every retryable failure. */
public final class ChangeConsumer {
  public static final ChangeRead.Settings SETTINGS =
      new ChangeRead.Settings(Duration.ofSeconds(30), 1 << 20, _ -> {});

  private final EventQueue events;
  private final Router router;
  private final ClientCore client;
  private final String table;
  private final List<Change> changes = new ArrayList<>();
  private ChangeOptions options;
  private @Nullable Throwable failure;
  private CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
  private int pendingPageCount;
  private boolean stopped;

  /** Starts at once. */
  public ChangeConsumer(
      EventQueue events, Router router, ClientCore client, String table, ChangeOptions start) {
    this.events = events;
    this.router = router;
    this.client = client;
    this.table = table;
    options = start.withMaxWait(Duration.ofMillis(300));
    readNextPage();
  }

  private void readNextPage() {
    if (stopped) {
      return;
    }
    var _ =
        ChangeRead.readPage(router, client, table, options, SETTINGS)
            .whenComplete((page, cause) -> {
              if (page != null) {
                page.streamChanges().forEach(changes::add);
                options = options.withCursor(page.getCursor());
                if (page.isCaughtUp() && --pendingPageCount == 0) {
                  caughtUp.complete(true);
                }
              } else if (!(Futures.unwrapFailure(cause) instanceof BatonException exception
                  && exception.getCode().isRetryable())) {
                failure = cause;
                caughtUp.complete(false);
                return;
              }
              router.getScheduler().schedule(events.drawDuration(1, 200), this::readNextPage);
            });
  }

  /** Completes once a read that begins later has reached the end, or the feed has failed. */
  public CompletableFuture<Boolean> catchUp() {
    if (failure == null) {
      pendingPageCount = 2;
      caughtUp = new CompletableFuture<>();
    }
    return caughtUp;
  }

  void stop() {
    stopped = true;
  }

  public List<Change> getChanges() {
    return changes;
  }

  /** Returns the failure that has ended the feed, or null. */
  public @Nullable Throwable findFailure() {
    return failure;
  }

  /** Returns {@code changes} in the form and order of {@link RowTimeline#listChanges}. */
  public static List<String> describeChanges(List<Change> changes) {
    return changes.stream()
        .sorted(Comparator.comparingInt(Change::partition))
        .map(change ->
            RowTimeline.describeChange(
                change.partition(),
                change.position(),
                change.version(),
                change.range() == null
                    ? RowKey.toEntry(change.row())
                    : RowKey.createRangeEntry(
                        (String) Objects.requireNonNull(change.row().get("parcel")))))
        .toList();
  }
}
