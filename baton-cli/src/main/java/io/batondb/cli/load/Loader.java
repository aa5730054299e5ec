package io.batondb.cli.load;

import io.batondb.cli.ClientConfig;
import io.batondb.core.load.ChunkSource;
import io.batondb.core.load.LoadProgress;
import io.batondb.core.load.LoadService;
import io.batondb.core.load.LoadSettings;
import io.batondb.core.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.net.NettyRuntime;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.wire.MessageCodec;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * A connection to both clusters of a pair that runs bulk loads, straight against the partition
 * leaders. Thread-safe.
 *
 * <pre>{@code
 * try (var loader = new Loader(config)) {
 *   LoadTable table = loader.getTable("scans");
 *   try (var source = new FileChunkSource(files, table, FileChunkSource.FAIL_ON_BAD_ROW)) {
 *     loader.startLoad(table.createTarget("march", null), LoadSettings.DEFAULT, source, Loader.UNLIMITED_RATE).getResult().join();
 *   }
 * }
 * }</pre>
 */
public final class Loader implements AutoCloseable {
  public static final double UNLIMITED_RATE = Double.POSITIVE_INFINITY;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final int IO_THREAD_COUNT = 2;

  private final NettyRuntime runtime;
  private final Router router;

  /** Starts to connect. */
  public Loader(ClientConfig config) {
    runtime =
        NettyRuntime.create("loader", MessageCodec.CLIENT, IO_THREAD_COUNT, config.addressMap());
    router = new Router(config.seeds(), runtime.getScheduler(), runtime.getTransport());
    runtime.getScheduler().execute(router::start);
  }

  /**
   * Returns a table of the current catalog.
   *
   * @throws BatonException if there is none, or no server answers
   */
  public LoadTable getTable(String name) {
    Catalog catalog = sendRequest(new AdminRequest.GetCatalog(), Catalog.class);
    Table table = catalog.findTable(name);
    if (table == null) {
      throw new BatonException(
          ErrorCode.NOT_FOUND,
          "table %s does not exist; the tables are %s"
              .formatted(
                  Diagnostics.describeValue(name),
                  catalog.tables().stream().map(Table::name).toList()));
    }
    int partitionCount =
        CompletableFuture.supplyAsync(
                () -> Objects.requireNonNull(router.getView()).topology().partitionCount(),
                router.getScheduler())
            .join();
    return new LoadTable(table, catalog.version(), partitionCount);
  }

  /**
   * Opens or resumes a load.
   *
   * @param rowsPerSecond the most that it sends on average, or {@link #UNLIMITED_RATE}
   */
  public RunningLoad startLoad(
      LoadTarget target, LoadSettings settings, ChunkSource source, double rowsPerSecond) {
    if (!(rowsPerSecond > 0)) {
      throw BatonException.invalid("rowsPerSecond=%s must be positive", rowsPerSecond);
    }
    return new RunningLoad(router, target, settings, source, rowsPerSecond);
  }

  /** Returns the progress of a load that any loader runs. */
  public LoadProgress getProgress(LoadTarget target, Duration timeout) {
    return this.<LoadProgress>awaitResult(result ->
        router.awaitView(
            computeDeadline(),
            _ ->
                new LoadService(router)
                    .getProgress(
                        target,
                        router.computeDeadline(timeout),
                        result::complete,
                        result::completeExceptionally),
            result::completeExceptionally));
  }

  <T extends Message> T sendRequest(AdminRequest request, Class<T> responseType) {
    return this.<T>awaitResult(result ->
        router.call(
            Destination.ANY_SERVER,
            request,
            responseType,
            computeDeadline(),
            result::complete,
            result::completeExceptionally));
  }

  private long computeDeadline() {
    return router.computeDeadline(REQUEST_TIMEOUT);
  }

  private <T> T awaitResult(Consumer<CompletableFuture<T>> operation) {
    var result = new CompletableFuture<T>();
    router.getScheduler().execute(() -> operation.accept(result));
    try {
      return result.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof BatonException cause ? cause : exception;
    }
  }

  /** Closes the connections. Loads in progress fail, and stay open. */
  @Override
  public void close() {
    CompletableFuture.runAsync(router::close, router.getScheduler()).join();
    runtime.close();
  }
}
