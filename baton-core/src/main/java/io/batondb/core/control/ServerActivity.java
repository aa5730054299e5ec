package io.batondb.core.control;

import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link ServerRecord}s of some servers, which show that a server runs even if this one
 * does not hear it.
 */
public final class ServerActivity {
  /**
   * One version of a record.
   *
   * @param record null if the server has never started
   * @param firstReadMillis on the wait clock
   */
  private record Revision(long version, @Nullable ServerRecord record, long firstReadMillis) {}

  private final ControlContext context;
  private final Map<Integer, Revision> revisionsByServer = new TreeMap<>();
  private List<Integer> serverIds = List.of();

  public ServerActivity(ControlContext context) {
    this.context = context;
  }

  /** Reads the records of {@code servers}, which must not be empty, and forgets all others. */
  public void readRecords(List<ServerInfo> servers, Runnable onFinished) {
    serverIds = servers.stream().map(ServerInfo::id).toList();
    revisionsByServer.keySet().retainAll(serverIds);
    ServerRecord.readDocuments(context.roleStore(), servers, this::recordDocument, onFinished);
  }

  private void recordDocument(ServerInfo server, RoleStore.@Nullable Document document) {
    if (document == null) {
      revisionsByServer.remove(server.id());
      return;
    }
    ServerRecord record =
        document.version() == 0 ? null : Json.decode(document.data(), ServerRecord.class);
    Revision previous = revisionsByServer.get(server.id());
    if (previous == null
        || previous.version() != document.version()
        || !Objects.equals(previous.record(), record)) {
      revisionsByServer.put(
          server.id(), new Revision(document.version(), record, context.waitClock().getMillis()));
    }
  }

  /** Returns whether the last read of every record has succeeded. */
  public boolean isKnown() {
    return revisionsByServer.keySet().containsAll(serverIds);
  }

  /** Returns for how long every record is known to have been unchanged. */
  public long getSilenceMillis() {
    return serverIds.stream().mapToLong(this::getSilenceMillis).min().orElse(0);
  }

  /** Returns for how long the record of {@code serverId} is known to have been unchanged. */
  public long getSilenceMillis(int serverId) {
    Revision revision = revisionsByServer.get(serverId);
    return revision == null ? 0 : context.waitClock().getMillis() - revision.firstReadMillis();
  }

  /**
   * Returns an agreed time after which the record of {@code serverId} was not written. A record
   * without a time has replaced one that may be as recent as its own first read.
   */
  public long getUpdateTimeMillis(int serverId) {
    Revision revision = revisionsByServer.get(serverId);
    if (revision == null) {
      return context.getTimeMillis();
    }
    ServerRecord record = revision.record();
    if (record == null) {
      return 0;
    }
    return record.timeMillis() != 0
        ? record.timeMillis()
        : context.getTimeMillis() - getSilenceMillis(serverId);
  }

  /** Returns the conditions of a transaction that no selected record has changed since its read. */
  public Stream<RoleStore.Check> createChecks(IntPredicate selectsServerId) {
    return revisionsByServer.entrySet().stream()
        .filter(entry -> entry.getValue().version() > 0 && selectsServerId.test(entry.getKey()))
        .map(entry ->
            new RoleStore.Check(
                Documents.getServerPath(entry.getKey()), entry.getValue().version()));
  }
}
