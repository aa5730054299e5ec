package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.ChangeRequest.Result;
import io.batondb.protocol.message.ChangeRequest.Status;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.FeedPosition;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a table's changes, on the router's thread. It asks each partition's leader in
 * the Active, and any other replica of either cluster if that one is silent or lacks the log.
 */
public final class ChangeRead {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MIN_REQUEST_BYTES = 64 << 10;

  /** Bounds the keys in a cursor, and the size of a page. */
  private static final int MAX_COPY_COUNT = 4;

  private final Router router;
  private final Settings settings;
  private final long waitEndNanos;
  private final long deadlineNanos;
  private final ChangeCursor start;
  private final List<PartitionRead> partitions = new ArrayList<>();
  private final CompletableFuture<ChangePage> page = new CompletableFuture<>();
  private long catalogVersion;
  private int pendingCount;
  private String lastError = "no replica has the changes yet";

  /**
   * The limits of a read.
   *
   * @param timeout how long to retry beyond the options' wait
   * @param maxBytes about half the most rows of a page
   * @param reserveBytes gets the size of rows before they are kept; a {@link BatonException} fails
   *     the read
   */
  public record Settings(Duration timeout, int maxBytes, LongConsumer reserveBytes) {}

  private static final class PartitionRead {
    final Set<Integer> triedServerIds = new HashSet<>();
    FeedPosition position;
    @Nullable Result result;
    int truncatedCount;
    long firstLogPosition = Long.MAX_VALUE;

    PartitionRead(FeedPosition position) {
      this.position = position;
    }
  }

  private ChangeRead(Router router, Settings settings, ChangeOptions options, ChangeCursor start) {
    this.router = router;
    this.settings = settings;
    this.start = start;
    waitEndNanos = router.computeDeadline(options.maxWait());
    deadlineNanos = router.computeDeadline(options.maxWait().plus(settings.timeout()));
    start.positions().forEach(position -> partitions.add(new PartitionRead(position)));
  }

  /** {@code router} must connect to the servers directly, and {@code core} use it. */
  public static CompletableFuture<ChangePage> readPage(
      Router router, ClientCore core, String table, ChangeOptions options, Settings settings) {
    return core.resolveTable(table, List.of())
        .thenCompose(handle -> {
          var read =
              new ChangeRead(
                  router,
                  settings,
                  options,
                  ChangeCursor.resolveOptions(
                      options, Objects.requireNonNull(router.getView()), handle.table()));
          read.startRound();
          return read.page;
        });
  }

  private void startRound() {
    var selected = new ArrayList<PartitionRead>();
    int copyCount = 0;
    for (PartitionRead partition : partitions) {
      partition.triedServerIds.clear();
      partition.truncatedCount = 0;
      partition.firstLogPosition = Long.MAX_VALUE;
      partition.result = null;
      if (partition.position.kind() != FeedPosition.Kind.COPY || ++copyCount <= MAX_COPY_COUNT) {
        selected.add(partition);
      }
    }
    // A response that is full omits the last partitions of its request.
    Collections.rotate(selected, router.getScheduler().getRandom().nextInt(selected.size()));
    sendRequests(selected);
  }

  /** Returns the replicas that may be asked, the Active's leader first. */
  private List<Integer> listServerIds(int partition) {
    PairView view = Objects.requireNonNull(router.getView());
    String owner = view.roles().getOwner();
    var serverIds = new LinkedHashSet<Integer>();
    for (String cluster :
        Stream.of(owner, view.roles().getPeer(owner)).filter(Objects::nonNull).toList()) {
      if (view.roles().getRole(cluster) != Role.OFFLINE) {
        Optional.ofNullable(router.findLeader(cluster, partition))
            .ifPresent(leader -> serverIds.add(leader.id()));
        serverIds.addAll(view.topology().getReplicas(cluster, partition));
      }
    }
    return List.copyOf(serverIds);
  }

  private void sendRequests(List<PartitionRead> unserved) {
    var partitionsByServerId = new TreeMap<Integer, List<PartitionRead>>();
    for (PartitionRead partition : unserved) {
      Optional<Integer> serverId =
          listServerIds(partition.position.partition()).stream()
              .filter(partition.triedServerIds::add)
              .findFirst();
      if (serverId.isPresent()) {
        partitionsByServerId
            .computeIfAbsent(serverId.get(), id -> new ArrayList<>())
            .add(partition);
      } else if (partition.truncatedCount == partition.triedServerIds.size()) {
        handleTruncation(partition);
      }
    }
    pendingCount += partitionsByServerId.size();
    partitionsByServerId.forEach(this::sendRequest);
    if (pendingCount == 0) {
      finishRound();
    }
  }

  private void handleTruncation(PartitionRead partition) {
    FeedPosition position = partition.position;
    if (position.kind() == FeedPosition.Kind.OLDEST) {
      partition.position =
          new FeedPosition(position.partition(), position.kind(), partition.firstLogPosition);
    } else {
      page.completeExceptionally(
          BatonException.conflict(
              "the cursor has expired: partition=%d continues after position=%d, and no replica has changes before position=%d; start again from a copy",
              position.partition(), position.position(), partition.firstLogPosition));
    }
  }

  private void sendRequest(int serverId, List<PartitionRead> requested) {
    long shareBytes = (long) settings.maxBytes() * requested.size() / partitions.size();
    var request =
        new ChangeRequest(
            start.tableId(),
            (int) Math.min(ChangeRequest.MAX_BYTES, Math.max(MIN_REQUEST_BYTES, shareBytes)),
            requested.stream().map(partition -> partition.position).toList());
    var response = new CompletableFuture<Message>();
    Scheduler.Cancellable timer =
        router
            .getScheduler()
            .schedule(
                ATTEMPT_TIMEOUT,
                () ->
                    response.complete(
                        new Failure(
                            ErrorCode.UNAVAILABLE,
                            "serverId=%d has not responded".formatted(serverId))));
    router.send(new Destination.Server(serverId), request, response::complete);
    response
        .thenAccept(message -> {
          timer.cancel();
          receiveResponse(serverId, requested, message);
        })
        .exceptionally(failure -> {
          page.completeExceptionally(Futures.unwrapFailure(failure));
          return null;
        });
  }

  private void receiveResponse(int serverId, List<PartitionRead> requested, Message message) {
    pendingCount--;
    if (message instanceof ChangeRequest.Response response) {
      settings.reserveBytes().accept(response.countPageBytes());
      catalogVersion = Math.max(catalogVersion, response.catalogVersion());
      for (int index = 0; index < requested.size(); index++) {
        recordResult(serverId, requested.get(index), response.results().get(index));
      }
    } else if (message instanceof Failure failure) {
      lastError = failure.message();
      if (!failure.code().isRetryable() && failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
        throw failure.toException();
      }
    }
    if (!page.isDone()) {
      sendRequests(requested.stream().filter(partition -> partition.result == null).toList());
    }
  }

  private void recordResult(int serverId, PartitionRead partition, Result result) {
    if (result.status() == Status.READ) {
      partition.result = result;
      partition.position = result.next();
    } else if (result.status() == Status.TRUNCATED) {
      partition.truncatedCount++;
      partition.firstLogPosition = Math.min(partition.firstLogPosition, result.next().position());
    } else if (!isPlaced(serverId, partition.position.partition())) {
      // A former leader stays in the router's cache after its replica has been deleted.
      partition.truncatedCount++;
    }
  }

  private boolean isPlaced(int serverId, int partition) {
    PairView view = Objects.requireNonNull(router.getView());
    return view.roles().roles().keySet().stream()
        .anyMatch(cluster -> view.topology().getReplicas(cluster, partition).contains(serverId));
  }

  /** A partition that no replica serves delays only a page without changes. */
  private void finishRound() {
    if (page.isDone()) {
      return;
    }
    List<Result> results =
        partitions.stream().map(partition -> partition.result).filter(Objects::nonNull).toList();
    List<Integer> unserved =
        partitions.stream()
            .filter(partition -> partition.result == null && !partition.triedServerIds.isEmpty())
            .map(partition -> partition.position.partition())
            .toList();
    List<ChangePage.Progress> progress =
        partitions.stream().map(ChangeRead::describeProgress).toList();
    boolean hasBacklog =
        progress.stream().anyMatch(partition -> partition.position() < partition.endPosition());
    long nowNanos = router.getScheduler().getNanoTime();
    if (results.stream().anyMatch(result -> result.countRowBytes() > 0)
        || (unserved.isEmpty() && nowNanos >= waitEndNanos)) {
      completePage(results, progress);
    } else if (nowNanos >= deadlineNanos) {
      page.completeExceptionally(
          new BatonException(
              ErrorCode.UNAVAILABLE,
              "no replica of partitions=%s can continue the cursor: %s"
                  .formatted(unserved.stream().limit(16).toList(), lastError)));
    } else {
      router
          .getScheduler()
          .schedule(
              hasBacklog ? Duration.ZERO : unserved.isEmpty() ? POLL_INTERVAL : RETRY_INTERVAL,
              this::startRound);
    }
  }

  private static ChangePage.Progress describeProgress(PartitionRead partition) {
    FeedPosition position = partition.position;
    return new ChangePage.Progress(
        position.partition(),
        position.kind() == FeedPosition.Kind.COPY ? -1 : position.position(),
        partition.result == null ? -1 : partition.result.endPosition());
  }

  /** A catalog that is older than the servers' may lack columns that the rows have. */
  private void completePage(List<Result> results, List<ChangePage.Progress> progress) {
    Catalog catalog = Objects.requireNonNull(router.getView()).catalog();
    String cursor =
        new ChangeCursor(
                start.pairHash(),
                start.tableId(),
                partitions.stream().map(partition -> partition.position).toList())
            .encodeCursor();
    (catalog.version() >= catalogVersion
            ? CompletableFuture.completedFuture(catalog)
            : Futures.callAdmin(
                router, new AdminRequest.GetCatalog(), Catalog.class, deadlineNanos))
        .thenAccept(current ->
            page.complete(
                new ChangePage(
                    new RowCodec(current.getTable(start.tableId()).schema()),
                    cursor,
                    results,
                    progress)))
        .exceptionally(failure -> {
          page.completeExceptionally(Futures.unwrapFailure(failure));
          return null;
        });
  }
}
