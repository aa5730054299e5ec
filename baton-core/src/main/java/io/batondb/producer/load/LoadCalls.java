package io.batondb.producer.load;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The requests of one load other than its writes. The router must have a view. */
final class LoadCalls {
  private static final Duration STANDBY_READ_TIMEOUT = Duration.ofSeconds(2);

  private final Router router;
  private final LoadTarget target;
  private final LongSupplier deadlines;
  private final Consumer<? super BatonException> onFailure;
  private final Set<Scheduler.Cancellable> calls = new LinkedHashSet<>();

  /**
   * Creates an instance with no request in progress.
   *
   * @param deadlines gives the deadline of each request
   * @param onFailure gets the first failure, which cancels all requests in progress
   */
  LoadCalls(
      Router router,
      LoadTarget target,
      LongSupplier deadlines,
      Consumer<? super BatonException> onFailure) {
    this.router = router;
    this.target = target;
    this.deadlines = deadlines;
    this.onFailure = onFailure;
  }

  /** Suppresses the callbacks of all requests in progress. */
  void cancelAll() {
    calls.forEach(Scheduler.Cancellable::cancel);
    calls.clear();
  }

  /** Reads the committed cursors from the leaders that {@code destination} names. */
  void readCursors(Destination destination, Consumer<LoadCursors> onCursors) {
    readAllPartitions(
        destination, Consistency.STRONG, deadlines.getAsLong(), onCursors, this::failCalls);
  }

  boolean hasStandby() {
    return findStandby() != null;
  }

  private @Nullable String findStandby() {
    RoleRecord roles = getView().roles();
    String peer = roles.getPeer(roles.getOwner());
    return peer != null && roles.getRole(peer) == Role.STANDBY ? peer : null;
  }

  /**
   * Reads {@link LoadProgress#replicatedChunk}. A failure gives null, and cancels all requests in
   * progress.
   */
  void readReplicatedChunk(Consumer<@Nullable Long> onChunkNumber) {
    String standby = findStandby();
    if (standby == null) {
      onChunkNumber.accept(null);
      return;
    }
    readAllPartitions(
        new Destination.Replica(standby),
        Consistency.STALE,
        router.computeDeadline(STANDBY_READ_TIMEOUT),
        cursors ->
            onChunkNumber.accept(
                cursors.epoch() == getView().roles().epoch() ? cursors.getNextChunk() - 1 : null),
        _ -> {
          cancelAll();
          onChunkNumber.accept(null);
        });
  }

  private void readAllPartitions(
      Destination destination,
      Consistency consistency,
      long deadlineNanos,
      Consumer<LoadCursors> onCursors,
      Consumer<BatonException> onReadFailure) {
    long epoch = getView().roles().epoch();
    int partitionCount = getView().topology().partitionCount();
    ProducerId producer = target.getProducer();
    SortedMap<Integer, CursorResponse> responses = new TreeMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      var request = new CursorRequest(partition, producer, consistency);
      startCall(
          destination,
          request,
          CursorResponse.class,
          deadlineNanos,
          response -> {
            responses.put(request.partition(), response);
            if (responses.size() == partitionCount) {
              onCursors.accept(new LoadCursors(epoch, List.copyOf(responses.values())));
            }
          },
          onReadFailure);
    }
  }

  /** Gets the load's record, which may have ended since, and creates it if there is none. */
  void openLoad(LoadCursors cursors, Consumer<LoadRecord> onLoad) {
    Long asOfMicros = target.asOfMicros();
    if (asOfMicros != null && (asOfMicros < 1 || asOfMicros > cursors.getMaxClock())) {
      failCalls(
          BatonException.invalid(
              "asOf=%s must be after 1970 and not after the cluster's time=%s",
              Timestamps.toInstant(asOfMicros), Timestamps.toInstant(cursors.getMaxClock())));
      return;
    }
    long rowVersion = asOfMicros != null ? asOfMicros : cursors.getMaxClock() + 1;
    Consumer<LoadRecord> onRecord =
        load -> {
          if (asOfMicros != null && load.rowVersion() != asOfMicros) {
            failCalls(
                BatonException.conflict(
                    "loadId=%s was opened as of %s, not asOf=%s",
                    target.loadId(),
                    Timestamps.toInstant(load.rowVersion()),
                    Timestamps.toInstant(asOfMicros)));
          } else {
            onLoad.accept(load);
          }
        };
    if (cursors.getMaxCursor() > 0) {
      getOrRestoreLoad(cursors, /* allowStale= */ true, onRecord);
    } else {
      createRecord(rowVersion, cursors.epoch(), onRecord);
    }
  }

  /**
   * Gets the load's record. A role store that was restored from files may lack it, and then gets it
   * again with the version that the cursors have, so that the load overwrites no later write.
   */
  void getOrRestoreLoad(LoadCursors cursors, boolean allowStale, Consumer<LoadRecord> onLoad) {
    startCall(
        Destination.ANY_SERVER,
        new AdminRequest.GetLoad(target.tableId(), target.loadId(), allowStale),
        AdminRequest.LoadResponse.class,
        deadlines.getAsLong(),
        response -> onLoad.accept(response.load()),
        failure -> {
          if (failure.getCode() == ErrorCode.NOT_FOUND && cursors.getMaxCursor() > 0) {
            createRecord(cursors.getRowVersion(), /* epoch= */ 0, onLoad);
          } else {
            failCalls(failure);
          }
        });
  }

  /** Gets the load's record, which may have ended since. */
  void getLoad(Consumer<LoadRecord> onLoad) {
    requestRecord(new AdminRequest.GetLoad(target.tableId(), target.loadId(), true), onLoad);
  }

  private void createRecord(long rowVersion, long epoch, Consumer<LoadRecord> onLoad) {
    requestRecord(
        new AdminRequest.OpenLoad(target.tableId(), target.loadId(), rowVersion, epoch), onLoad);
  }

  void completeLoad(long chunkCount, long digest, Consumer<LoadRecord> onLoad) {
    requestRecord(
        new AdminRequest.CompleteLoad(target.tableId(), target.loadId(), chunkCount, digest),
        onLoad);
  }

  private void requestRecord(AdminRequest request, Consumer<LoadRecord> onLoad) {
    startCall(
        Destination.ANY_SERVER,
        request,
        AdminRequest.LoadResponse.class,
        deadlines.getAsLong(),
        response -> onLoad.accept(response.load()),
        this::failCalls);
  }

  private <T extends Message> void startCall(
      Destination destination,
      Message request,
      Class<T> responseType,
      long deadlineNanos,
      Consumer<T> onResponse,
      Consumer<BatonException> onCallFailure) {
    var call = new Scheduler.Cancellable[1];
    call[0] =
        router.call(
            destination,
            request,
            responseType,
            deadlineNanos,
            response -> {
              calls.remove(call[0]);
              onResponse.accept(response);
            },
            onCallFailure);
    calls.add(call[0]);
  }

  private void failCalls(BatonException exception) {
    cancelAll();
    onFailure.accept(exception);
  }

  private PairView getView() {
    return Objects.requireNonNull(router.getView());
  }
}
