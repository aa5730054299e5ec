package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Reads one page for each of many key ranges. All requests are sent at once, with one deadline. */
public final class MultiQuery {
  public static final int MAX_RANGE_COUNT = 1000;

  /** Bounds the estimated memory of all pages together. */
  static final long MAX_RESULT_BYTES = 64 << 20;

  private final LongConsumer reserveBytes;
  private long resultBytes;

  private MultiQuery(LongConsumer reserveBytes) {
    this.reserveBytes = reserveBytes;
  }

  /**
   * Returns the pages in the order of {@code ranges}, once every read has ended, or the failure of
   * the first range that has one. The thread rules of {@link ClientCore} apply.
   *
   * @param reserveBytes see {@link ClientCore#withPageBudget}
   */
  public static CompletableFuture<List<Page>> readPages(
      ClientCore core,
      String table,
      List<KeyRange> ranges,
      ReadOptions options,
      LongConsumer reserveBytes) {
    if (ranges.size() > MAX_RANGE_COUNT) {
      return CompletableFuture.failedFuture(createCountException());
    }
    if (options.pageToken() != null) {
      return CompletableFuture.failedFuture(
          BatonException.invalid(
              "a pageToken belongs to one key; continue with a query of that key"));
    }
    ClientCore limited = core.withPageBudget(new MultiQuery(reserveBytes)::addBytes);
    List<CompletableFuture<Page>> pages =
        ranges.stream().map(range -> limited.query(table, range, options)).toList();
    return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
        .handle((ignored, failure) ->
            IntStream.range(0, pages.size())
                .mapToObj(index -> getPage(pages.get(index), index))
                .toList());
  }

  public static BatonException createCountException() {
    return new BatonException(
        ErrorCode.TOO_LARGE, "a query has more than %d keys; split it".formatted(MAX_RANGE_COUNT));
  }

  private void addBytes(long byteCount) {
    resultBytes += byteCount;
    if (resultBytes > MAX_RESULT_BYTES) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the pages need more than %d bytes together; query fewer keys, or lower the limit of rows per key"
              .formatted(MAX_RESULT_BYTES));
    }
    reserveBytes.accept(byteCount);
  }

  private static Page getPage(CompletableFuture<Page> page, int index) {
    try {
      return page.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof BatonException cause
          && cause.getCode() == ErrorCode.INVALID_REQUEST) {
        throw cause.withContext("the key at index=" + index);
      }
      throw e;
    }
  }
}
