package io.batondb.cli.load;

import io.batondb.format.InputRecord;
import io.batondb.producer.load.LoadChunk;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Parses the input files ahead of its caller, in bounded memory: one thread splits them into
 * chunks, and a pool encodes the chunks. One thread at a time may call {@link #readChunk}.
 */
final class ChunkParser implements AutoCloseable {
  /** More encoders than this would wait for the one splitter. */
  private static final int MAX_ENCODER_COUNT = 6;

  private final InputFiles files;
  private final RowCodec codec;
  private final int partitionCount;
  private final int encoderCount =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_ENCODER_COUNT);
  private final ExecutorService encoders =
      Executors.newFixedThreadPool(
          encoderCount, Thread.ofPlatform().name("load-encoder-", 0).daemon().factory());
  private final ExecutorService splitters =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("load-splitter").daemon().factory());

  /** The start of each file that has been reached, by its first chunk. */
  private final NavigableMap<Long, ChunkSplitter.Position> fileStarts =
      new ConcurrentSkipListMap<>(Map.of(1L, ChunkSplitter.Position.START));

  private BlockingQueue<Future<@Nullable ParsedChunk>> queue = new ArrayBlockingQueue<>(1);
  private @Nullable Future<?> splitting;
  private long nextChunkNumber;

  ChunkParser(InputFiles files, RowCodec codec, int partitionCount) {
    this.files = files;
    this.codec = codec;
    this.partitionCount = partitionCount;
  }

  /**
   * Returns a chunk, or null if there are fewer. Any chunk but the next costs a scan from the start
   * of its file.
   *
   * @throws BatonException if the input cannot be read up to the chunk's end
   */
  @Nullable ParsedChunk readChunk(long chunkNumber) throws InterruptedException {
    if (chunkNumber != nextChunkNumber) {
      restartAt(chunkNumber);
    }
    nextChunkNumber = 0;
    try {
      ParsedChunk chunk = queue.take().get();
      nextChunkNumber = chunk == null ? 0 : chunkNumber + 1;
      return chunk;
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof BatonException cause
          ? cause
          : new IllegalStateException(
              "cannot parse chunk=" + chunkNumber + ": " + exception.getCause(), exception);
    }
  }

  private void restartAt(long chunkNumber) {
    if (splitting != null) {
      splitting.cancel(true);
      if (!files.isRereadable()) {
        throw BatonException.invalid(
            "chunk=%d must be sent again, but the input is a pipe and cannot be read twice",
            chunkNumber);
      }
    }
    BlockingQueue<Future<@Nullable ParsedChunk>> nextQueue =
        new ArrayBlockingQueue<>(encoderCount + 1);
    queue = nextQueue;
    splitting =
        splitters.submit(() -> {
          nextQueue.put(splitFiles(chunkNumber, nextQueue));
          return null;
        });
  }

  /**
   * Queues every chunk from {@code firstChunkNumber}, and returns the element that ends the queue.
   */
  private Future<@Nullable ParsedChunk> splitFiles(
      long firstChunkNumber, BlockingQueue<Future<@Nullable ParsedChunk>> target)
      throws InterruptedException {
    try (var splitter =
        new ChunkSplitter(
            files,
            codec,
            Objects.requireNonNull(fileStarts.floorEntry(firstChunkNumber)).getValue())) {
      for (ChunkSplitter.RecordChunk chunk = splitter.readChunk();
          chunk != null && !Thread.currentThread().isInterrupted();
          chunk = splitter.readChunk()) {
        fileStarts.put(chunk.fileStart().chunkNumber(), chunk.fileStart());
        if (chunk.number() >= firstChunkNumber) {
          ChunkSplitter.RecordChunk records = chunk;
          target.put(encoders.<@Nullable ParsedChunk>submit(() -> encodeChunk(records)));
        }
      }
      return CompletableFuture.<@Nullable ParsedChunk>completedFuture(null);
    } catch (RuntimeException | OutOfMemoryError failure) {
      return CompletableFuture.<@Nullable ParsedChunk>failedFuture(failure);
    }
  }

  private ParsedChunk encodeChunk(ChunkSplitter.RecordChunk chunk) {
    var rows = new RowBlock.Builder();
    List<RejectedRow> rejectedRows = new ArrayList<>();
    for (InputRecord record : chunk.records()) {
      try {
        record.encodeTo(rows);
      } catch (BatonException error) {
        rejectedRows.add(
            new RejectedRow(
                record.getSourceName(),
                record.getLineNumber(),
                error.getMessage(),
                record.getText()));
      }
    }
    return new ParsedChunk(
        chunk.number(),
        LoadChunk.split(rows.build(), partitionCount),
        rejectedRows,
        chunk.inputByteCount());
  }

  @Override
  public void close() {
    splitters.shutdownNow();
    encoders.shutdownNow();
  }
}
