package io.batondb.verification.simulation;

import io.batondb.client.ClientCore;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.producer.Router;
import io.batondb.producer.backup.BackupSession;
import io.batondb.protocol.message.BackupRequest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The session of the backup commands, whose blocking calls run the simulation. */
final class SimulatedBackupSession implements BackupSession {
  private final Simulation simulation;
  private final Router router;

  SimulatedBackupSession(Simulation simulation, SimulatedPair pair) {
    this.simulation = simulation;
    router =
        pair.startRouter(
            simulation.getDeployment().addClientMachine("backup", "office").startProcess(), null);
  }

  @Override
  public Router getRouter() {
    return router;
  }

  @Override
  public Duration getTimeout() {
    return Simulation.PROGRESS_TIMEOUT;
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return simulation.awaitResult(future, Duration.ofMinutes(10));
    } catch (CompletionException exception) {
      throw (RuntimeException) Objects.requireNonNull(exception.getCause());
    }
  }

  @Override
  public void reportProgress(String text) {
    simulation.getDeployment().getEvents().logEvent(text);
  }

  long getTimeMillis() {
    return callServer(new BackupRequest.GetProgress(0), BackupRequest.Progress.class).timeMillis();
  }

  /** Returns the values by key of a table with {@link RowKey#SCHEMA}. */
  static Map<String, String> readValues(BackupSession session, String table) {
    var client = new ClientCore(session.getRouter(), session.getTimeout());
    var values = new TreeMap<String, String>();
    String pageToken = null;
    do {
      Page page =
          session.awaitResult(client.scan(table, ReadOptions.STRONG.withPageToken(pageToken)));
      page.rows().stream()
          .map(RowKey::toEntry)
          .forEach(entry -> values.put(entry.key(), entry.value()));
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return values;
  }
}
