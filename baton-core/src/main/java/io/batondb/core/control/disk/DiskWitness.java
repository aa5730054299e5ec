package io.batondb.core.control.disk;

import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskRun;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one server has seen of the disks and runs of the other servers, in both clusters. It takes
 * no message from a run that a later one has superseded, or from a disk that has lost writes.
 */
public final class DiskWitness {
  private final Map<Integer, ObservedServer> serversById = new HashMap<>();
  private final IntFunction<List<DiskObservation>> storedObservations;

  /** The latest run is kept apart, so that recording a message allocates nothing. */
  private static final class ObservedServer {
    private final DiskHistory history;
    private final List<DiskObservation> earlierDisks;
    private long durableSequence;

    ObservedServer(DiskHistory history, List<DiskObservation> earlierDisks, long durableSequence) {
      this.history = history;
      this.earlierDisks = earlierDisks;
      this.durableSequence = durableSequence;
    }

    boolean isLatest(DiskHistory other) {
      return history.diskId() == other.diskId()
          && history.getCurrentRun().id() == other.getCurrentRun().id();
    }
  }

  /** {@code storedObservations} returns what earlier runs have stored of a server's runs. */
  public DiskWitness(IntFunction<List<DiskObservation>> storedObservations) {
    this.storedObservations = storedObservations;
  }

  /** See {@link ResumedRuns}. */
  public List<DiskObservation> getStoredObservations(int serverId) {
    return storedObservations.apply(serverId);
  }

  /** Returns one observation for each disk that {@code serverId} has used, the latest one last. */
  public List<DiskObservation> getObservations(int serverId) {
    var observations = new ArrayList<DiskObservation>();
    ObservedServer server = serversById.get(serverId);
    if (server != null) {
      observations.addAll(server.earlierDisks);
      observations.add(server.history.createObservation(server.durableSequence));
    }
    return observations;
  }

  /**
   * Makes the sender of {@code hello} the latest run of its server and returns null, or returns the
   * observation that forbids that.
   */
  public @Nullable DiskObservation admitRun(PeerMessage.Hello hello) {
    DiskHistory history = hello.disk();
    for (DiskObservation stored : getStoredObservations(hello.serverId())) {
      if (history.isBehind(stored)) {
        return stored;
      }
    }
    DiskRun run = history.getCurrentRun();
    long durableSequence = run.startSequence();
    var otherDisks = new ArrayList<DiskObservation>();
    for (DiskObservation observation : getObservations(hello.serverId()).reversed()) {
      if (observation.startCount() > run.startCount() || history.isBehind(observation)) {
        return observation;
      }
      if (observation.diskId() == history.diskId()) {
        durableSequence = Math.max(durableSequence, observation.durableSequence());
      } else {
        otherDisks.add(observation);
      }
    }
    serversById.put(
        hello.serverId(),
        new ObservedServer(history, DiskObservation.merge(otherDisks), durableSequence));
    return null;
  }

  public void forgetRemovedServers(Topology topology) {
    if (serversById.size() >= topology.servers().size()) {
      serversById.keySet().removeIf(serverId -> topology.findServer(serverId) == null);
    }
  }

  /** Returns whether no other run or disk of its server has been admitted after {@code hello}. */
  public boolean isLatest(PeerMessage.Hello hello) {
    ObservedServer server = serversById.get(hello.serverId());
    return server != null && server.isLatest(hello.disk());
  }

  /** Records the sequence in a message from a sender for which {@link #isLatest} holds. */
  public void recordSequence(int serverId, long durableSequence) {
    ObservedServer server = serversById.get(serverId);
    if (server != null) {
      server.durableSequence = Math.max(server.durableSequence, durableSequence);
    }
  }
}
