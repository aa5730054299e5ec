package io.batondb.core.disk;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.metadata.Documents;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides at start-up whether the disk is the one that the server last used, with everything that
 * it had synced. Any other disk is set aside, since Raft's safety rests on a member never
 * forgetting.
 */
public final class DiskCheck {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

  private final ServerInfo self;
  private final NodeEnvironment environment;
  private final MetadataCache metadata;
  private final Consumer<DiskRegistration> onPassed;

  private @Nullable DiskIdentity identity;

  /** By the time of {@code onPassed}, the server's view has been confirmed by a transaction. */
  public DiskCheck(
      ServerInfo self,
      NodeEnvironment environment,
      MetadataCache metadata,
      Consumer<DiskRegistration> onPassed) {
    this.self = self;
    this.environment = environment;
    this.metadata = metadata;
    this.onPassed = onPassed;

    identity = DiskIdentity.read(environment.logStore());
  }

  public void start() {
    PairView view = metadata.getView();
    var checks =
        List.<RoleStore.Operation>of(
            new RoleStore.Check(Documents.ROLES, view.roles().version()),
            new RoleStore.Check(Documents.TOPOLOGY, view.topology().version()),
            // An inbound link releases the log of a table that it does not find in both catalogs.
            new RoleStore.Check(Documents.CATALOG, view.catalog().version()));
    commitOrRetry(
        checks,
        () ->
            environment
                .roleStore()
                .read(
                    Documents.getServerPath(self.id()),
                    document -> {
                      if (document == null) {
                        scheduleRetry();
                      } else if (identity == null) {
                        registerOrSetAside(view.topology(), document, 0);
                      } else {
                        queryPeers(
                            view.topology(),
                            identity.diskId(),
                            sequence -> registerOrSetAside(view.topology(), document, sequence));
                      }
                    }));
  }

  private void commitOrRetry(List<RoleStore.Operation> operations, Runnable onCommitted) {
    environment
        .roleStore()
        .commit(
            operations,
            outcome -> {
              if (outcome == RoleStore.Outcome.COMMITTED) {
                onCommitted.run();
              } else {
                scheduleRetry();
              }
            });
  }

  private void scheduleRetry() {
    environment.scheduler().schedule(RETRY_DELAY, this::start);
  }

  /**
   * Passes the highest sequence of {@code diskId} that a reachable server of this cluster has seen
   * to {@code onSequence}.
   */
  private void queryPeers(Topology topology, long diskId, LongConsumer onSequence) {
    var query = new PeerQuery(onSequence);
    for (ServerInfo server : topology.getServers(self.cluster())) {
      if (server.id() != self.id()) {
        Connection connection =
            environment.transport().connect(server.address(), Lane.CONTROL, query);
        query.connections.add(connection);
        connection.send(new Envelope(1, new PeerMessage.DiskQuery(self.id(), diskId)));
      }
    }
    environment
        .scheduler()
        .schedule(query.connections.isEmpty() ? Duration.ZERO : PEER_TIMEOUT, query::finish);
  }

  private void registerOrSetAside(
      Topology topology, RoleStore.Document document, long peerSequence) {
    ServerRecord record =
        document.version() == 0 ? null : Json.decode(document.data(), ServerRecord.class);
    String fault = findFault(topology, record, peerSequence);
    if (fault != null) {
      environment.disk().setAsideAndRestart(fault);
      return;
    }
    boolean isNew = identity == null;
    DiskIdentity current =
        identity != null
            ? identity
            : DiskIdentity.create(self, topology, record, environment.scheduler().getRandom());
    identity = current;
    Runnable register =
        () ->
            commitOrRetry(
                List.of(
                    Documents.put(
                        document.path(),
                        document.version(),
                        ServerRecord.create(current, environment, 0))),
                () ->
                    onPassed.accept(
                        new DiskRegistration(
                            environment, current, document.path(), document.version() + 1)));
    if (isNew) {
      current.write(environment.logStore(), register);
    } else {
      register.run();
    }
  }

  private @Nullable String findFault(
      Topology topology, @Nullable ServerRecord record, long peerSequence) {

    if (identity == null) {
      return environment.rowStore().getRecoveredStateKeys().isEmpty()
          ? null
          : "the disk has rows, but no log";
    }
    for (DiskIdentity.Member member : identity.members().values()) {
      if (MemberIds.getServerId(member.id()) != self.id()) {
        return "the disk belongs to the removed serverId=" + MemberIds.getServerId(member.id());
      }
      long savedIndex = AppliedLog.readSavedIndex(environment.rowStore(), member.groupId());
      long baseIndex = environment.logStore().getRecoveredLog(member.groupId()).base().index();
      if (savedIndex < baseIndex) {
        return "the rows of partition=%d end at index=%d, but its log starts after index=%d"
            .formatted(DiskIdentity.getPartition(member.groupId()), savedIndex, baseIndex);
      }
    }
    if (identity.generation() < topology.getGeneration(self.cluster())) {
      return "the data of cluster=" + self.cluster() + " has been discarded";
    }
    boolean registered = record != null && record.diskId() == identity.diskId();
    if (record != null && !registered && record.diskId() != identity.previousDiskId()) {
      return "diskId=%d has been replaced by diskId=%d"
          .formatted(identity.diskId(), record.diskId());
    }
    long knownSequence =
        Math.max(peerSequence, record != null && registered ? record.durableSequence() : 0);

    return knownSequence > environment.logStore().getDurableSequence()
        ? "the log ends at sequence=%d, but it has reached sequence=%d before"
            .formatted(environment.logStore().getDurableSequence(), knownSequence)
        : null;
  }

  private static final class PeerQuery implements ConnectionListener {
    private final List<Connection> connections = new ArrayList<>();
    private final LongConsumer onSequence;
    private long sequence;
    private boolean finished;

    PeerQuery(LongConsumer onSequence) {
      this.onSequence = onSequence;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof Envelope(long _, PeerMessage.DiskAnswer(long durableSequence))) {
        sequence = Math.max(sequence, durableSequence);
      }
      connection.close();
    }

    @Override
    public void onClose(Connection connection) {
      if (connections.remove(connection) && connections.isEmpty()) {
        finish();
      }
    }

    void finish() {
      if (!finished) {
        finished = true;
        connections.forEach(Connection::close);
        onSequence.accept(sequence);
      }
    }
  }
}
