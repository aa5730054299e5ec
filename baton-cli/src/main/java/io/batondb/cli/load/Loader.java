package io.batondb.cli.load;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.PairSession;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadSettings;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;

/**
 * A connection to both clusters of a pair that runs bulk loads. Their rows go straight to the
 * partition leaders, not through the client library. Thread-safe.
 *
 * <pre>{@code
 * try (var loader = new Loader(config)) {
 *   LoadTable table = loader.getTable("scans");
 *   LoadTarget target = table.createTarget("march", null);
 *   loader.startLoad(target, LoadSettings.DEFAULT, chunkSource, 50_000).getResult().join();
 * }
 * }</pre>
 */
public final class Loader implements AutoCloseable {
  public static final double UNLIMITED_RATE = Double.POSITIVE_INFINITY;

  private final PairSession session;

  /** Starts to connect. */
  public Loader(ClientConfig config) {
    this(config, PairSession.DEFAULT_TIMEOUT);
  }

  /** Starts to connect. The request for the catalog is retried for {@code timeout}. */
  Loader(ClientConfig config, Duration timeout) {
    session = new PairSession(config, timeout);
  }

  /** Waits for the loader's whole timeout until a server answers. */
  void awaitServer() throws InterruptedException {
    session.getView(session.getTimeout());
  }

  /**
   * Returns a table of the current catalog.
   *
   * @throws BatonException if there is none, or no server answers
   */
  public LoadTable getTable(String name) throws InterruptedException {
    return fetchTable(session, name);
  }

  static LoadTable fetchTable(PairSession session, String name) throws InterruptedException {
    int partitionCount = session.getView().topology().partitionCount();
    Catalog catalog = session.call(new AdminRequest.GetCatalog(), Catalog.class);
    return new LoadTable(catalog.getTable(name), catalog.version(), partitionCount);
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
    return new RunningLoad(session.getRouter(), target, settings, source, rowsPerSecond);
  }

  /** Closes the connections. Loads in progress fail, and stay open. */
  @Override
  public void close() {
    session.close();
  }
}
