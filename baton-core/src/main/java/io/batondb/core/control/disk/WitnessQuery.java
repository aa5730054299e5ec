package io.batondb.core.control.disk;

import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the servers of both clusters what they remember of a starting server's disks. It also asks
 * that server's own address, where another process may run under its name.
 */
final class WitnessQuery implements ConnectionListener {
  /** The wait for a server that no responder hears from either. */
  private static final Duration UNRESPONSIVE_SERVER_TIMEOUT = Duration.ofMillis(500);

  /** The wait for a first witness, once this process has completed a handshake with itself. */
  private static final Duration FIRST_WITNESS_TIMEOUT = Duration.ofSeconds(1);

  /** The wait for any other server, which allows for the TLS handshakes of a cold process. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ServerInfo self;
  private final Scheduler scheduler;
  private final Set<Connection> localConnections = new HashSet<>();
  private final Map<Connection, Integer> pendingServerIds = new LinkedHashMap<>();
  private final List<DiskObservation> observations = new ArrayList<>();

  /** These come from the responders' disks, so they make nobody a witness of the last run. */
  private final List<DiskObservation> storedObservations = new ArrayList<>();

  /** The servers that all responders report as silent, or null before the first response. */
  private @Nullable Set<Integer> unresponsiveServerIds;

  private boolean waitsForUnresponsiveServers = true;
  private boolean finished;
  private boolean earlierRunAlive;
  private boolean localWitness;
  private boolean remoteWitness;
  private Runnable onFinished = () -> {};

  WitnessQuery(
      List<ServerInfo> servers, PeerMessage.DiskQuery query, ControlEnvironment environment) {
    self = query.server();
    scheduler = environment.scheduler();
    for (ServerInfo server : servers) {
      Connection connection = environment.transport().connect(server.address(), Lane.CONTROL, this);
      pendingServerIds.put(connection, server.id());
      if (server.cluster().equals(self.cluster())) {
        localConnections.add(connection);
      }
      connection.send(new Envelope(1, query));
    }
    environment.scheduler().schedule(UNRESPONSIVE_SERVER_TIMEOUT, this::skipUnresponsiveServers);
    environment.scheduler().schedule(TIMEOUT, this::finish);
  }

  boolean isFinished() {
    return finished;
  }

  /** Runs {@code callback} once the query has finished, which may be inside this call. */
  void whenFinished(Runnable callback) {
    if (finished) {
      callback.run();
    } else {
      onFinished = callback;
    }
  }

  /** Returns whether a responder still gets heartbeats from another process of this server. */
  boolean isEarlierRunAlive() {
    return earlierRunAlive;
  }

  /** Returns whether a server of the same cluster remembers an earlier run. */
  boolean hasLocalWitness() {
    return localWitness;
  }

  /** Returns whether a server of the other cluster remembers an earlier run. */
  boolean hasRemoteWitness() {
    return remoteWitness;
  }

  List<DiskObservation> getObservations() {
    return Stream.concat(observations.stream(), storedObservations.stream()).toList();
  }

  /**
   * @throws DuplicateServerException if another process responds under this server's name
   */
  @Override
  public void onMessage(Connection connection, Message message) {
    if (!finished && message instanceof Envelope(long _, PeerMessage.DiskResponse reply)) {
      if (reply.running() && Objects.equals(pendingServerIds.get(connection), self.id())) {
        throw DuplicateServerException.forNewcomer(self);
      }
      earlierRunAlive |= reply.running();
      boolean hadWitness = !observations.isEmpty();
      localWitness |= localConnections.contains(connection) && !reply.observations().isEmpty();
      remoteWitness |= !localConnections.contains(connection) && !reply.observations().isEmpty();
      observations.addAll(reply.observations());
      storedObservations.addAll(reply.storedObservations());
      recordUnresponsiveServers(reply, hadWitness);
    }
    if (Objects.equals(pendingServerIds.get(connection), self.id())) {
      scheduler.schedule(FIRST_WITNESS_TIMEOUT, this::finishWithoutWitness);
    }
    connection.close();
  }

  /** A responder that has just started reports nobody, so it counts only without a witness. */
  private void recordUnresponsiveServers(PeerMessage.DiskResponse reply, boolean hadWitness) {
    boolean isWitness = !reply.observations().isEmpty();
    if (unresponsiveServerIds == null || (isWitness && !hadWitness)) {
      unresponsiveServerIds = new HashSet<>(reply.unresponsiveServerIds());
    } else if (isWitness == hadWitness) {
      unresponsiveServerIds.retainAll(reply.unresponsiveServerIds());
    }
  }

  @Override
  public void onClose(Connection connection) {
    pendingServerIds.remove(connection);
    finishIfComplete();
  }

  /** After a power loss of all servers, nobody can say which ones are down. */
  private void finishWithoutWitness() {
    if (observations.isEmpty()) {
      finish();
    }
  }

  private void skipUnresponsiveServers() {
    waitsForUnresponsiveServers = false;
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (pendingServerIds.isEmpty()
        || (!waitsForUnresponsiveServers
            && unresponsiveServerIds != null
            && unresponsiveServerIds.containsAll(pendingServerIds.values()))) {
      finish();
    }
  }

  void finish() {
    if (!finished) {
      finished = true;
      List.copyOf(pendingServerIds.keySet()).forEach(Connection::close);
      onFinished.run();
    }
  }
}
