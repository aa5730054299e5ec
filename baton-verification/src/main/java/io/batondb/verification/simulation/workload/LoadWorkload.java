package io.batondb.verification.simulation.workload;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.Router;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadListener;
import io.batondb.producer.load.LoadProducer;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A bulk loader that runs one load after another. It can be killed, and then resumes its load. */
public final class LoadWorkload extends Workload {
  private static final int MAX_CHUNK_COUNT = 24;
  private static final int MAX_CHUNK_ROWS = 12;
  private static final Duration RESEND_TIMEOUT = Duration.ofMinutes(1);

  private record Chunk(LoadChunk rows, List<Write> writes) {}

  private final List<Load> loads = new ArrayList<>();
  private Router router;

  public LoadWorkload(WorkloadContext context, Machine machine) {
    super(context, machine);
    router = context.target().startRouter(getProcess(), null);
  }

  @Override
  void startRequest() {
    if (pendingCount == 0) {
      startLoad(events.getRandom().nextInt(1, MAX_CHUNK_COUNT));
    }
  }

  /** Starts a load of {@code chunkCount} chunks. Requires {@link #isIdle}. */
  public void startLoad(int chunkCount) {
    pendingCount++;
    loads.add(new Load(this + "-" + loads.size(), chunkCount));
    loads.getLast().startProducer();
  }

  /** Kills the loader and runs it again with the same load id. */
  public void restart() {
    getMachine().killProcess();
    router = context.target().startRouter(getMachine().startProcess(), null);
    if (pendingCount > 0) {
      loads.getLast().startProducer();
    }
  }

  /**
   * Returns how many chunks of the latest load have been read but not acknowledged by every
   * partition.
   */
  public long getUncommittedChunkCount() {
    return loads.getLast().chunks.size() - getCommittedChunkCount();
  }

  /** Returns how many chunks of the latest load every partition has acknowledged. */
  public long getCommittedChunkCount() {
    return loads.getLast().committedChunkCount;
  }

  /**
   * Sends a saved chunk of the latest load again, as an HTTP caller would. The result is the load's
   * next chunk.
   */
  public CompletableFuture<Long> resendChunk(int chunkNumber) {
    Load load = loads.getLast();
    var nextChunk = new CompletableFuture<Long>();
    new LoadService(router)
        .putChunk(
            load.target,
            chunkNumber,
            load.chunks.get(chunkNumber - 1).rows(),
            PartitionWrite.ANY_EPOCH,
            router.computeDeadline(RESEND_TIMEOUT),
            nextChunk::complete,
            nextChunk::completeExceptionally);
    return nextChunk;
  }

  private final class Load implements ChunkSource, LoadListener {
    final LoadTarget target;
    final Writer writer;
    final int chunkCount;
    final List<Chunk> chunks = new ArrayList<>();
    long rowVersion;
    long committedChunkCount;

    /** By chunk, an upper bound of its position in each partition when it was first saved. */
    final NavigableMap<Long, List<Receipt>> receiptsByChunk = new TreeMap<>();

    Load(String loadId, int chunkCount) {
      this.chunkCount = chunkCount;
      target = new LoadTarget(context.tableId(), context.catalogVersion(), loadId, null);
      writer = context.history().createWriter(loadId, WritePath.LOAD);
    }

    void startProducer() {
      new LoadProducer(router, target, LoadSettings.DEFAULT, this, this).start();
    }

    @Override
    public void readChunk(
        long chunkNumber,
        Consumer<@Nullable LoadChunk> onChunk,
        Consumer<BatonException> onFailure) {
      getProcess()
          .schedule(
              events.drawDuration(5, 500),
              () -> onChunk.accept(chunkNumber > chunkCount ? null : getChunk(chunkNumber).rows()));
    }

    private Chunk getChunk(long chunkNumber) {
      while (chunks.size() < chunkNumber) {
        var rows = new RowBlock.Builder();
        var writes = new ArrayList<Write>();
        for (int count = events.getRandom().nextInt(1, MAX_CHUNK_ROWS); count > 0; count--) {
          RowKey key = RowKey.drawKey(events.getRandom());
          writes.add(beginRandomWrite(writer, key));
          key.encodeWrite(writes.getLast(), rows);
        }
        chunks.add(
            new Chunk(LoadChunk.split(rows.build(), context.target().getPartitionCount()), writes));
      }
      return chunks.get((int) chunkNumber - 1);
    }

    @Override
    public void onOpened(LoadRecord load, long nextChunk) {
      if ((nextChunk <= committedChunkCount && !mayHaveLostChunk(nextChunk))
          || (rowVersion != 0 && rowVersion != load.rowVersion())) {
        throw new AssertionError(
            "%s resumed at nextChunk=%d after savedChunkCount=%d with rowVersion=%d"
                .formatted(load, nextChunk, committedChunkCount, rowVersion));
      }
      rowVersion = load.rowVersion();
    }

    @Override
    public void onChunkCommitted(long chunkNumber, LoadChunk chunk) {
      committedChunkCount = Math.max(committedChunkCount, chunkNumber);
      SimulatedPair pair = context.target();
      receiptsByChunk.putIfAbsent(
          chunkNumber,
          IntStream.range(0, pair.getPartitionCount())
              .mapToObj(partition ->
                  new Receipt(getEpoch(), partition, pair.getMaxPosition(partition), 0))
              .toList());
      getChunk(chunkNumber)
          .writes()
          .forEach(write -> write.acknowledgeLoaded(rowVersion, getEpoch(), false));
    }

    private boolean mayHaveLostChunk(long chunkNumber) {
      return receiptsByChunk.ceilingEntry(chunkNumber).getValue().stream()
          .anyMatch(context.target()::mayBeLost);
    }

    private long getEpoch() {
      return Objects.requireNonNull(router.getView()).roles().epoch();
    }

    @Override
    public void onCompleted(LoadProgress progress) {
      if (committedChunkCount != chunkCount) {
        throw new AssertionError(
            "%s completed with savedChunkCount=%d of chunkCount=%d"
                .formatted(target, committedChunkCount, chunkCount));
      }
      writer
          .getWrites()
          .forEach(write ->
              write.acknowledgeLoaded(rowVersion, getEpoch(), progress.hasStandbyCaughtUp()));
      pendingCount--;
    }

    @Override
    public void onFailure(BatonException exception) {
      throw new AssertionError(
          "%s failed with code=%s".formatted(target, exception.getCode()), exception);
    }
  }
}
