package io.batondb.cli.load;

import io.batondb.producer.Router;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A load in progress on a {@link Loader}'s thread. Its public methods may be called from any other
 * thread.
 */
public final class RunningLoad {
  private final Router router;
  private final ChunkSource source;
  private final double rowsPerSecond;
  private final LoadProducer producer;
  private final CompletableFuture<LoadState> result = new CompletableFuture<>();

  private @Nullable LoadRecord load;
  private long firstNewChunk;
  private long highestCommittedChunk;
  private long rowCount;
  private long resumedRowCount;
  private long releaseNanos;

  RunningLoad(
      Router router,
      LoadTarget target,
      LoadSettings settings,
      ChunkSource source,
      double rowsPerSecond) {
    this.router = router;
    this.source = source;
    this.rowsPerSecond = rowsPerSecond;
    producer = new LoadProducer(router, target, settings, new PacedSource(), new Listener());
    router.getScheduler().execute(producer::start);
  }

  /**
   * Returns a future that completes when the load is closed, or fails with a {@link
   * BatonException}.
   */
  public CompletableFuture<LoadState> getResult() {
    return result;
  }

  /** Waits for the loader's thread, and returns the current state. */
  public LoadState getState() {
    return CompletableFuture.supplyAsync(this::createState, router.getScheduler()).join();
  }

  /** Stops sending and cancels the result. The load stays open, so the same id resumes it. */
  public void stop() {
    router
        .getScheduler()
        .execute(() -> {
          producer.stop();
          result.cancel(false);
        });
  }

  private LoadState createState() {
    PairView view = router.getView();
    boolean hasStandby = view != null && view.roles().roles().size() > 1;
    return new LoadState(
        load,
        producer.getProgress(),
        rowCount,
        resumedRowCount,
        hasStandby,
        view == null ? "no server answers" : findWaitReason(view));
  }

  private @Nullable String findWaitReason(PairView view) {
    String active = view.roles().getActive();
    if (active == null || view.roles().transition() != null) {
      return "a role change is in progress";
    }
    boolean isReachable =
        IntStream.range(0, view.topology().partitionCount())
            .allMatch(partition -> router.findLeader(active, partition) != null);
    return isReachable ? null : "a partition of the Active, %s, is unreachable".formatted(active);
  }

  private void readPacedChunk(
      long chunkNumber, Consumer<@Nullable LoadChunk> onChunk, Consumer<BatonException> onFailure) {
    if (Double.isInfinite(rowsPerSecond) || chunkNumber < firstNewChunk) {
      source.readChunk(chunkNumber, onChunk, onFailure);
      return;
    }
    Scheduler scheduler = router.getScheduler();
    source.readChunk(
        chunkNumber,
        chunk ->
            scheduler.execute(() ->
                scheduler.schedule(
                    reserveRows(chunk == null ? 0 : chunk.rowCount()),
                    () -> onChunk.accept(chunk))),
        onFailure);
  }

  /**
   * Returns how long a chunk must wait. Time lost in a stall is not made up, so there is no burst
   * after one.
   */
  private Duration reserveRows(int chunkRowCount) {
    long nowNanos = router.getScheduler().getNanoTime();
    releaseNanos = Math.max(nowNanos, releaseNanos + (long) (chunkRowCount * 1e9 / rowsPerSecond));
    return Duration.ofNanos(releaseNanos - nowNanos);
  }

  private final class PacedSource implements ChunkSource {
    @Override
    public void readChunk(
        long chunkNumber,
        Consumer<@Nullable LoadChunk> onChunk,
        Consumer<BatonException> onFailure) {
      readPacedChunk(chunkNumber, onChunk, onFailure);
    }

    @Override
    public void readForComparison(
        long chunkNumber,
        Consumer<@Nullable LoadChunk> onChunk,
        Consumer<BatonException> onFailure) {
      source.readChunk(chunkNumber, onChunk, onFailure);
    }
  }

  private final class Listener implements LoadListener {
    @Override
    public void onOpened(LoadRecord opened, long nextChunk) {
      load = opened;
      firstNewChunk = nextChunk;
      releaseNanos = router.getScheduler().getNanoTime();
    }

    @Override
    public void onChunkCommitted(long chunkNumber, LoadChunk chunk) {
      if (chunkNumber > highestCommittedChunk) {
        highestCommittedChunk = chunkNumber;
        rowCount += chunk.rowCount();
        resumedRowCount += chunkNumber < firstNewChunk ? chunk.rowCount() : 0;
      }
    }

    @Override
    public void onCompleted(LoadProgress progress) {
      result.complete(createState());
    }

    @Override
    public void onFailure(BatonException exception) {
      result.completeExceptionally(exception);
    }
  }
}
