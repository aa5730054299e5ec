package io.batondb.core.partition.change;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.ChangeRetention;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.DurationFormat;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.ChangeRequest.Result;
import io.batondb.protocol.message.ChangeRequest.Status;
import io.batondb.protocol.message.FeedPosition;
import io.batondb.protocol.message.FeedPosition.Kind;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one replica's log and rows for the change feed. It shows only what no failover can lose.
 */
public final class ReplicaFeed {
  private static final int MAX_IDLE_READER_COUNT = 4;
  private static final long UNKNOWN = -1;

  /** An open stream has a record every second. */
  private static final long MAX_STALENESS_MILLIS = 3000;

  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_CONFIRMATION_COUNT = 100;

  /** Exceeds the difference between the agreed times of a leader and a replica. */
  private static final long CLOCK_MARGIN_MILLIS = 1000;

  /** Allows for that margin and the next record, within the timeout of a consumer's attempt. */
  private static final int MAX_POSITION_CHECK_COUNT = 220;

  private final ShardContext context;
  private final AppliedLog log;
  private final RemoteLeader remote;

  /** A new reader would read the log again from the last sample of its index. */
  private final SequencedMap<Long, ChangeReader> idleReadersByPosition = new LinkedHashMap<>();

  /** A result, and the records that follow its next position and have not been decoded yet. */
  record Read(Result result, List<StreamRecord> records) {}

  public ReplicaFeed(ShardContext context, AppliedLog log, RemoteLeader remote) {
    this.context = context;
    this.log = log;
    this.remote = remote;
  }

  static Read createRefusal(Status status, FeedPosition position) {
    return new Read(new Result(status, position, 0, List.of()), List.of());
  }

  /** Returns up to where both clusters have the stream, or the Active if it has no Standby. */
  private long findEndPosition() {
    RoleRecord roles = context.getView().getRoles();
    StreamHead head = log.getHead();
    if (!context.hasLease()
        || context.getRole() == Role.OFFLINE
        || log.findSuspension() != null
        || log.isOverruled()
        || log.isAheadOfEntries()) {
      return UNKNOWN;
    }
    if (!head.role().cluster().equals(context.getCluster())
        || (!roles.hasStandby(context.getCluster())
            && context.getRole() == Role.ACTIVE
            && !roles.rejoinCompleting())) {
      return head.position();
    }
    return Math.min(head.position(), remote.findSharedPosition(log.getState()));
  }

  /** Calls one of the callbacks, now or later. {@code table} has a change retention. */
  void readChanges(
      Table table,
      FeedPosition position,
      int maxBytes,
      Consumer<Read> onRead,
      Consumer<BatonException> onFailure) {
    long endPosition = findEndPosition();
    boolean stale = context.getTimeMillis() - log.getHead().timeMillis() > MAX_STALENESS_MILLIS;
    if (position.position() > log.getHead().position()
        && endPosition >= 0
        && !stale
        && context.getView().getRoles().recoveryVersion() > 0) {
      long proofMillis = context.getTimeMillis() + CLOCK_MARGIN_MILLIS;
      checkPositionAhead(position, proofMillis, 1, onRead, onFailure);
      return;
    }
    // A stale replica still serves what it has, but must not claim that there is no more.
    if (endPosition < 0
        || position.position() > log.getHead().position()
        || (stale && (position.kind() == Kind.LATEST || position.position() >= endPosition))) {
      onRead.accept(createRefusal(Status.UNAVAILABLE, position));
      return;
    }
    switch (position.kind()) {
      case LATEST -> readFirstCursor(position.partition(), endPosition, endPosition, onRead);
      case COPY -> {
        if (position.lastKey() == null) {
          findStart(
              position.partition(),
              endPosition,
              start -> readRows(table.id(), start, endPosition, onRead),
              onRead);
        } else {
          readRows(table.id(), position, endPosition, onRead);
        }
      }
      case OLDEST -> readOldest(table, position, endPosition, maxBytes, onRead);
      case UNCHECKED, CHECKED ->
          readRecords(
              position,
              endPosition,
              maxBytes,
              read -> {
                BatonException failure =
                    read.records().isEmpty()
                        ? null
                        : findDiscontinuity(table, position, read.records().getFirst());
                if (failure == null) {
                  onRead.accept(read);
                } else {
                  onFailure.accept(failure);
                }
              });
    }
  }

  /**
   * A recovery can leave the stream far behind a cursor. A record from after the request that still
   * precedes the cursor proves that. Otherwise this replica is only behind.
   */
  private void checkPositionAhead(
      FeedPosition position,
      long proofMillis,
      int attemptNumber,
      Consumer<Read> onRead,
      Consumer<BatonException> onFailure) {
    StreamHead head = log.getHead();
    if (head.position() >= position.position() || attemptNumber > MAX_POSITION_CHECK_COUNT) {
      onRead.accept(createRefusal(Status.UNAVAILABLE, position));
    } else if (head.timeMillis() > proofMillis && !log.isInFuture()) {
      onFailure.accept(createLostCursorException(position));
    } else {
      context
          .scheduler()
          .schedule(
              CONFIRMATION_INTERVAL,
              () ->
                  checkPositionAhead(position, proofMillis, attemptNumber + 1, onRead, onFailure));
    }
  }

  private static BatonException createLostCursorException(FeedPosition position) {
    return BatonException.conflict(
        "the cursor's position=%d is not in the stream of partition=%d, which has lost changes that the cursor has seen; start again from a copy",
        position.position(), position.partition());
  }

  private static Read createRead(FeedPosition next, long endPosition, List<StreamRecord> records) {
    return new Read(new Result(Status.READ, next, endPosition, List.of()), records);
  }

  private void readFirstCursor(
      int partition, long position, long endPosition, Consumer<Read> onRead) {
    findStart(
        partition,
        position,
        start -> onRead.accept(createRead(start, endPosition, List.of())),
        onRead);
  }

  /**
   * Gives {@code onStart} the cursor after {@code position}, with its checksum. Without one, it
   * would skip the first changes of a stream that a recovery has emptied and that has grown past
   * the position again.
   */
  private void findStart(
      int partition, long position, Consumer<FeedPosition> onStart, Consumer<Read> onRefusal) {
    LongConsumer onChecksum =
        checksum ->
            onStart.accept(
                new FeedPosition(partition, Kind.CHECKED, position, (int) checksum, null));
    StreamHead head = log.getHead();
    if (position == head.position()) {
      onChecksum.accept(head.getPoint().checksum());
      return;
    }
    new ChangeReader(log, position)
        .readRecords(
            head.position(),
            1,
            records -> {
              if (records.isEmpty() || records.getFirst().getPreviousPosition() != position) {
                onRefusal.accept(
                    createRefusal(
                        Status.UNAVAILABLE, new FeedPosition(partition, Kind.UNCHECKED, position)));
              } else {
                onChecksum.accept(records.getFirst().getPreviousChecksum());
              }
            });
  }

  private void readRecords(
      FeedPosition position, long endPosition, int maxBytes, Consumer<Read> onRead) {
    if (position.position() >= endPosition) {
      onRead.accept(createRead(position, endPosition, List.of()));
      return;
    }
    ChangeReader idle = idleReadersByPosition.remove(position.position());
    ChangeReader reader =
        idle != null && idle.getState() == ChangeReader.State.OPEN
            ? idle
            : new ChangeReader(log, position.position());
    reader.readRecords(
        endPosition,
        maxBytes,
        records -> {
          if (records.isEmpty()) {
            onRead.accept(createTruncation(position));
            return;
          }
          idleReadersByPosition.putLast(reader.getPoint().position(), reader);
          if (idleReadersByPosition.size() > MAX_IDLE_READER_COUNT) {
            idleReadersByPosition.pollFirstEntry();
          }
          onRead.accept(createRead(position, endPosition, records));
        });
  }

  private Read createTruncation(FeedPosition position) {
    return log.getFirstPosition() > position.position()
        ? createRefusal(
            Status.TRUNCATED,
            new FeedPosition(position.partition(), position.kind(), log.getFirstPosition()))
        : createRefusal(Status.UNAVAILABLE, position);
  }

  private @Nullable BatonException findDiscontinuity(
      Table table, FeedPosition position, StreamRecord next) {
    if (position.kind() == Kind.CHECKED
        && (next.getPreviousPosition() != position.position()
            || (int) next.getPreviousChecksum() != position.checksum())) {
      return createLostCursorException(position);
    }
    Duration retention = Objects.requireNonNull(table.schema().changeRetention());
    return log.getHead().timeMillis() - next.getTimeMillis()
            <= ChangeRetention.getExpiryMillis(retention)
        ? null
        : BatonException.conflict(
            "the cursor has expired: partition=%d continues at time=%s, beyond changeRetention=%s; start again from a copy",
            position.partition(),
            Instant.ofEpochMilli(next.getTimeMillis()),
            DurationFormat.format(retention));
  }

  /**
   * A log that begins after both the table's first row and the retention may lack what another has.
   */
  private void readOldest(
      Table table, FeedPosition position, long endPosition, int maxBytes, Consumer<Read> onRead) {
    long headMillis = log.getHead().timeMillis();
    long startMillis =
        headMillis - Objects.requireNonNull(table.schema().changeRetention()).toMillis();
    // The start of an added feed only excuses a shorter log. It hides nothing, because it may be
    // from a wrong clock.
    long requiredMillis = table.computeOldestChangeMillis(headMillis);
    long firstRowPosition = log.getState().getFirstPosition(table.id());
    long neededPosition =
        Math.max(
            Math.max(position.position(), log.getChangeRetention().findPositionBefore(startMillis)),
            firstRowPosition == 0 ? endPosition : firstRowPosition - 1);
    neededPosition = Math.max(position.position(), Math.min(neededPosition, endPosition));
    boolean complete = log.getFirstPosition() <= neededPosition;
    var start =
        new FeedPosition(
            position.partition(), Kind.OLDEST, Math.max(neededPosition, log.getFirstPosition()));
    readRecords(
        start,
        endPosition,
        maxBytes,
        read -> {
          List<StreamRecord> retained =
              read.records().stream()
                  .dropWhile(record -> record.getTimeMillis() < startMillis)
                  .toList();
          if (read.result().status() != Status.READ
              || (!complete
                  && read.records().stream()
                      .noneMatch(record -> record.getTimeMillis() < requiredMillis))) {
            onRead.accept(createTruncation(position));
          } else if (retained.isEmpty() && !read.records().isEmpty()) {
            onRead.accept(
                createRead(
                    new FeedPosition(
                        position.partition(),
                        Kind.OLDEST,
                        read.records().getLast().getEndPosition()),
                    endPosition,
                    retained));
          } else if (retained.isEmpty()) {
            readFirstCursor(position.partition(), start.position(), endPosition, onRead);
          } else {
            long startPosition = retained.getFirst().getPreviousPosition();
            onRead.accept(
                createRead(
                    new FeedPosition(position.partition(), Kind.UNCHECKED, startPosition),
                    endPosition,
                    retained));
          }
        });
  }

  /** The rows are from after the position, and the changes that follow it repeat some of them. */
  private void readRows(
      int tableId, FeedPosition position, long endPosition, Consumer<Read> onRead) {
    Runnable refuse = () -> onRead.accept(createRefusal(Status.UNAVAILABLE, position));
    long installCount = log.getInstallCount();
    if (!log.hasRowsOfHead()) {
      refuse.run();
      return;
    }
    byte[] lastKey = position.lastKey();
    context
        .rowStore()
        .read(
            log.getKeyspaces().getLive(),
            new RowQuery(
                tableId,
                lastKey == null ? RowRange.ALL : RowRange.ALL.resumeAfter(lastKey),
                Limits.MAX_PAGE_ROWS,
                true,
                log.getState().copyHorizons().getVisible(tableId, context.getView())),
            page -> {
              var next =
                  new FeedPosition(
                      position.partition(),
                      page.lastKey() == null ? Kind.CHECKED : Kind.COPY,
                      position.position(),
                      position.checksum(),
                      page.lastKey());
              var read =
                  new Read(
                      new Result(
                          Status.READ,
                          next,
                          endPosition,
                          List.of(new ChangeRequest.Rows(0, 0, page.rows()))),
                      List.of());
              awaitConfirmation(
                  log.getHead().position(), installCount, 1, () -> onRead.accept(read), refuse);
            },
            refuse);
  }

  private void awaitConfirmation(
      long position,
      long installCount,
      int attemptNumber,
      Runnable onConfirmed,
      Runnable onTimeout) {
    if (installCount != log.getInstallCount()
        || !log.hasRowsOfHead()
        || attemptNumber > MAX_CONFIRMATION_COUNT) {
      onTimeout.run();
    } else if (findEndPosition() >= position) {
      onConfirmed.run();
    } else {
      context
          .scheduler()
          .schedule(
              CONFIRMATION_INTERVAL,
              () ->
                  awaitConfirmation(
                      position, installCount, attemptNumber + 1, onConfirmed, onTimeout));
    }
  }
}
