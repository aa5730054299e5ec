package io.batondb.cli.load;

import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.server.command.Failures;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The chunks of CSV or JSON Lines files. Thread-safe. */
public final class FileChunkSource implements ChunkSource, AutoCloseable {

  private final ChunkParser parser;
  private final long inputByteCount;
  private final ChunkInspector inspector;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("load-source").daemon().factory());

  /** The latest chunk that was asked for, and the later ones that the inspector has needed. */
  private final NavigableMap<Long, ParsedChunk> parsedChunks = new TreeMap<>();

  /** The number after the last chunk, if the latest read found the end of the input. */
  private long endChunkNumber;

  private long highestChunkNumber;
  private volatile long readByteCount;

  /** Creates a source that has not opened any file yet. */
  FileChunkSource(InputFiles files, LoadTable table, ChunkInspector inspector) {
    parser = new ChunkParser(files, new RowCodec(table.table().schema()), table.partitionCount());
    inputByteCount = files.computeByteCount();
    this.inspector = inspector;
  }

  @Override
  public void readChunk(
      long chunkNumber, Consumer<@Nullable LoadChunk> onChunk, Consumer<BatonException> onFailure) {
    try {
      executor.execute(() -> deliverChunk(chunkNumber, onChunk, onFailure));
    } catch (RejectedExecutionException _) {
      onFailure.accept(createClosedError());
    }
  }

  private void deliverChunk(
      long chunkNumber, Consumer<@Nullable LoadChunk> onChunk, Consumer<BatonException> onFailure) {
    try {
      onChunk.accept(awaitChunk(chunkNumber));
    } catch (InterruptedException _) {
      onFailure.accept(createClosedError());
    } catch (RuntimeException | OutOfMemoryError failure) {
      onFailure.accept(
          failure instanceof BatonException error
              ? error
              : BatonException.invalid("%s", Failures.describe(failure)));
    }
  }

  private static BatonException createClosedError() {
    return new BatonException(ErrorCode.UNAVAILABLE, "the load's input files are closed");
  }

  /** Like {@link #readChunk}, but blocks. Repeating the latest call reads nothing. */
  synchronized @Nullable LoadChunk awaitChunk(long chunkNumber) throws InterruptedException {
    parsedChunks.headMap(chunkNumber).clear();
    ParsedChunk chunk = parsedChunks.get(chunkNumber);
    if (chunk == null) {
      parsedChunks.clear();
      chunk = parseChunk(chunkNumber);
    }
    for (ParsedChunk last = chunk; last != null && inspector.needsMoreInput(); ) {
      last = parseChunk(last.number() + 1);
    }
    if (chunk == null) {
      return null;
    }
    readByteCount = chunk.inputByteCount();
    return chunk.chunk();
  }

  private @Nullable ParsedChunk parseChunk(long chunkNumber) throws InterruptedException {
    ParsedChunk chunk = chunkNumber == endChunkNumber ? null : parser.readChunk(chunkNumber);
    endChunkNumber = chunk == null ? chunkNumber : 0;
    if (chunk == null) {
      inspector.inspectEnd();
      return null;
    }
    if (chunkNumber > highestChunkNumber) {
      inspector.inspectChunk(chunk);
      highestChunkNumber = chunkNumber;
    }
    parsedChunks.put(chunkNumber, chunk);
    return chunk;
  }

  /**
   * Returns the fraction of the input, from 0 to 1, up to the latest chunk, or null if its size is
   * unknown.
   */
  public @Nullable Double getReadFraction() {
    return inputByteCount == 0 ? null : Math.min(1, (double) readByteCount / inputByteCount);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    parser.close();
  }
}
