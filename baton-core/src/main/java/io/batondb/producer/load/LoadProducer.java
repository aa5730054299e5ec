package io.batondb.producer.load;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load from its opening to its completion, with several chunks in flight. All methods run
 * on the router's owner thread, and the router must not be pinned to a cluster.
 *
 * <p>An acknowledgement holds only for its epoch, because a forced failover can move cursors back.
 * So on every epoch change, and on a gap, the producer reads its cursors again and continues from
 * the first chunk that a partition lacks. A resumed load starts at chunk 1, so that the anchor
 * partition compares every committed chunk. If the partitions are too far apart to compare single
 * chunks, the input is first read up to the most advanced one, and compared with its digest.
 */
public final class LoadProducer {
  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FINAL_STANDBY_POLL_INTERVAL = Duration.ofMillis(50);

  private final Router router;
  private final LoadTarget target;
  private final LoadSettings settings;
  private final ChunkSource source;
  private final LoadListener listener;
  private final LoadCalls requests;
  private final LoadCalls standbyRequests;

  /** The chunks from {@link #firstUncommittedChunk} that have been read. */
  private final Deque<LoadChunk> window = new ArrayDeque<>();

  private final InputDigests digests = new InputDigests();

  private long windowBytes;
  private long firstUncommittedChunk = 1;

  /** Known once the source has ended. */
  private @Nullable Long chunkCount;

  private @Nullable Long replicatedChunk;
  private long standbyDeadlineNanos;
  private long epoch;
  private boolean announced;
  private boolean reading;
  private boolean stopped;
  private @Nullable LoadRecord load;
  private @Nullable Session session;
  private Scheduler.@Nullable Cancellable viewSubscription;
  private Scheduler.@Nullable Cancellable standbyTimer;

  /** Creates a producer. The constructor may run on any thread. */
  public LoadProducer(
      Router router,
      LoadTarget target,
      LoadSettings settings,
      ChunkSource source,
      LoadListener listener) {
    this.router = router;
    this.target = target;
    this.settings = settings;
    this.source = source;
    this.listener = listener;
    requests = new LoadCalls(router, target, this::computeDeadline, this::failLoad);
    standbyRequests = new LoadCalls(router, target, this::computeDeadline, this::failLoad);
  }

  /** Opens or resumes the load. */
  public void start() {
    router.awaitView(
        computeDeadline(),
        _ -> {
          if (!stopped) {
            viewSubscription = router.addViewListener(this::handleView);
            restartSession();
          }
        },
        this::failLoad);
  }

  /** Stops without a callback, and leaves the load open. */
  public void stop() {
    stopped = true;
    closeSession();
    if (viewSubscription != null) {
      viewSubscription.cancel();
    }
  }

  /** Returns the progress that this producer has confirmed. The Standby's is up to a second old. */
  public LoadProgress getProgress() {
    return new LoadProgress(firstUncommittedChunk, replicatedChunk);
  }

  private long computeDeadline() {
    return router.computeDeadline(settings.timeout());
  }

  private void handleView(PairView view) {
    if (!stopped && view.roles().epoch() != epoch) {
      restartSession();
    }
  }

  private void closeSession() {
    requests.cancelAll();
    cancelStandbyPoll();
    if (session != null) {
      session.writer.close();
      session = null;
    }
  }

  private void restartSession() {
    closeSession();
    replicatedChunk = null;
    epoch = Objects.requireNonNull(router.getView()).roles().epoch();
    requests.readCursors(
        Destination.OWNER_LEADER,
        cursors -> {
          if (load != null) {
            startSession(load, cursors);
          } else {
            requests.openLoad(cursors, opened -> startSession(opened, cursors));
          }
        });
  }

  private void startSession(LoadRecord opened, LoadCursors cursors) {
    load = opened;
    if (cursors.getNextChunk() < firstUncommittedChunk) {
      firstUncommittedChunk = cursors.getNextChunk();
      window.clear();
      windowBytes = 0;
    }
    boolean needsRecordedDigest = cursors.needsRecordedDigest(opened);
    session =
        new Session(opened, needsRecordedDigest ? cursors.withRecordedDigest(opened) : cursors);
    session.verifying =
        needsRecordedDigest
            || (!cursors.canCompareAllChunks()
                && cursors.getMostAdvanced().digest() != ChunkDigests.UNKNOWN);
    if (session.verifying) {
      session.verifyInput();
    } else {
      session.beginWrites();
    }
  }

  /**
   * Requests the next chunk if the window has capacity, or starts the wait for the Standby after
   * the last.
   */
  private void advanceLoad() {
    if (session != null && session.verifying) {
      session.verifyInput();
      return;
    }
    if (session == null || !session.acceptsRows || reading) {
      return;
    }
    long chunkNumber = firstUncommittedChunk + window.size();
    if (chunkCount != null && chunkNumber > chunkCount) {
      if (window.isEmpty()) {
        session.awaitStandby(chunkCount);
      }
    } else if (window.size() < ChunkWriter.MAX_PENDING_CHUNKS
        && windowBytes < settings.maxWindowBytes()) {
      requestChunk(chunkNumber, /* forComparison= */ false);
    }
  }

  private void requestChunk(long chunkNumber, boolean forComparison) {
    reading = true;
    Scheduler scheduler = router.getScheduler();
    ChunkSource reader = forComparison ? source::readForComparison : source;
    reader.readChunk(
        chunkNumber,
        chunk -> scheduler.execute(() -> receiveChunk(chunkNumber, chunk, forComparison)),
        exception -> scheduler.execute(() -> failLoad(exception)));
  }

  private void receiveChunk(long chunkNumber, @Nullable LoadChunk chunk, boolean forComparison) {
    reading = false;
    if (chunk == null && chunkNumber <= digests.getChunkCount()) {
      failWithMismatch(
          "the input of loadId=%s had %d chunks, but now lacks chunk=%d"
              .formatted(target.loadId(), digests.getChunkCount(), chunkNumber));
    } else if (chunk == null) {
      chunkCount = chunkNumber - 1;
    } else if (!digests.addChunk(chunkNumber, chunk.getContentHash(Objects.requireNonNull(load)))) {
      failWithMismatch(
          "chunk=%d of loadId=%s has changed since it was first read"
              .formatted(chunkNumber, target.loadId()));
    } else if (!forComparison && chunkNumber == firstUncommittedChunk + window.size()) {
      window.add(chunk);
      windowBytes += chunk.byteCount();
      if (session != null && session.acceptsRows) {
        session.writeChunk(chunkNumber, chunk);
      }
    }
    advanceLoad();
  }

  private void pollStandby() {
    cancelStandbyPoll();
    standbyRequests.readReplicatedChunk(chunkNumber -> {
      updateReplicatedChunk(chunkNumber);
      boolean isFinal = session != null && session.awaitsStandby;
      if (isFinal && isStandbyWaitOver()) {
        requests.completeLoad(
            firstUncommittedChunk - 1,
            digests.getDigest(firstUncommittedChunk - 1),
            _ -> {
              stop();
              listener.onCompleted(getProgress());
            });
      } else {
        Duration interval = isFinal ? FINAL_STANDBY_POLL_INTERVAL : STANDBY_POLL_INTERVAL;
        standbyTimer = router.getScheduler().schedule(interval, this::pollStandby);
      }
    });
  }

  /**
   * Replicas differ in how far they have applied, but a cluster loses nothing while it is the
   * Standby.
   */
  private void updateReplicatedChunk(@Nullable Long chunkNumber) {
    if (!requests.hasStandby()) {
      replicatedChunk = null;
    } else if (chunkNumber != null && (replicatedChunk == null || chunkNumber > replicatedChunk)) {
      replicatedChunk = chunkNumber;
      standbyDeadlineNanos = router.computeDeadline(settings.standbyTimeout());
    }
  }

  private boolean isStandbyWaitOver() {
    if (getProgress().hasStandbyCaughtUp()) {
      return true;
    }
    long overdueNanos = router.getScheduler().getNanoTime() - standbyDeadlineNanos;
    if (Objects.requireNonNull(router.getView()).roles().getActive() == null) {
      // This may be a forced failover, after which the lost chunks can be sent again.
      return Duration.ofNanos(overdueNanos).compareTo(settings.timeout()) >= 0;
    }
    return overdueNanos >= 0 || !requests.hasStandby();
  }

  private void cancelStandbyPoll() {
    standbyRequests.cancelAll();
    if (standbyTimer != null) {
      standbyTimer.cancel();
    }
  }

  private void failWithMismatch(String message) {
    failLoad(new BatonException(ErrorCode.CHUNK_MISMATCH, message));
  }

  private void failLoad(BatonException exception) {
    if (!stopped) {
      stop();
      listener.onFailure(exception);
    }
  }

  /** The writes that follow one reading of the cursors. */
  private final class Session implements ChunkWriter.Listener {
    final LoadRecord record;
    final LoadCursors cursors;
    final ChunkWriter writer;

    /** Whether nothing may be written before {@link #verifyInput} has ended. */
    boolean verifying;

    /** Whether every partition has chunk 0. */
    boolean acceptsRows;

    /** Whether all chunks are committed, and the comparison of the digests has started. */
    boolean finishing;

    boolean awaitsStandby;

    Session(LoadRecord record, LoadCursors cursors) {
      this.record = record;
      this.cursors = cursors;
      writer =
          new ChunkWriter(
              router, target, record, cursors, LoadProducer.this::computeDeadline, this);
    }

    /** Requests one more chunk, or compares the digest once the input has been read far enough. */
    void verifyInput() {
      CursorResponse saved = cursors.getMostAdvanced();
      long savedChunkCount = saved.sequence() - 1;
      boolean isRead = digests.getChunkCount() >= savedChunkCount;
      if (isRead && digests.getDigest(savedChunkCount) == saved.digest()) {
        verifying = false;
        writer.markInputVerified();
        beginWrites();
      } else if (isRead || chunkCount != null) {
        failWithMismatch(
            "the first %d chunks of loadId=%s were saved with other content"
                .formatted(savedChunkCount, target.loadId()));
      } else if (!reading) {
        requestChunk(digests.getChunkCount() + 1, /* forComparison= */ true);
      }
    }

    void beginWrites() {
      if (cursors.getMinCursor() == 0) {
        writer.writeOpeningChunk();
      } else {
        beginRows();
      }
    }

    void writeChunk(long chunkNumber, LoadChunk chunk) {
      writer.writeChunk(chunkNumber, chunk, digests.getDigest(chunkNumber - 1));
    }

    void beginRows() {
      acceptsRows = true;
      pollStandby();
      if (!announced) {
        announced = true;
        listener.onOpened(record, cursors.getNextChunk());
      }
      long chunkNumber = firstUncommittedChunk;
      for (LoadChunk chunk : window) {
        writeChunk(chunkNumber++, chunk);
      }
      advanceLoad();
    }

    void awaitStandby(long inputChunkCount) {
      long committedChunkCount = cursors.getCommittedChunkCount(record);
      if (committedChunkCount > inputChunkCount) {
        failWithMismatch(
            "loadId=%s was saved with %d chunks, but this input has %d"
                .formatted(target.loadId(), committedChunkCount, inputChunkCount));
      } else if (!finishing) {
        finishing = true;
        requests.readCursors(Destination.OWNER_LEADER, this::compareDigests);
      }
    }

    private void compareDigests(LoadCursors finalCursors) {
      BatonException mismatch = finalCursors.findMismatch(target.loadId());
      if (mismatch != null) {
        failLoad(mismatch);
      } else {
        awaitsStandby = true;
        standbyDeadlineNanos = router.computeDeadline(settings.standbyTimeout());
        pollStandby();
      }
    }

    @Override
    public void onPartCommitted(long chunkNumber, WriteResponse response) {
      listener.onPartCommitted(chunkNumber, response);
    }

    @Override
    public void onChunkCommitted(long chunkNumber, LoadChunk chunk) {
      if (chunkNumber == 0) {
        beginRows();
        return;
      }
      windowBytes -= window.removeFirst().byteCount();
      firstUncommittedChunk = chunkNumber + 1;
      listener.onChunkCommitted(chunkNumber, chunk);
      advanceLoad();
    }

    @Override
    public void onFailure(BatonException exception) {
      if (exception instanceof ChunkGapException) {
        restartSession();
      } else {
        failLoad(exception);
      }
    }
  }
}
