package io.batondb.verification.simulation.check;

import io.batondb.core.message.PeerMessage;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The positions that each cluster has reported as applied. They include the rows of its snapshots,
 * which {@link CommittedRows} does not see.
 */
final class ConfirmedPositions {
  private record Key(String cluster, int partition, long epoch) {}

  private final Map<Key, Long> maxPositions = new HashMap<>();

  /** Starts to observe {@code pair}. */
  ConfirmedPositions(SimulatedPair pair, Network network) {
    network.addObserver((source, _, message) -> {
      SimulatedServer server =
          message instanceof PeerMessage.StreamProgress ? pair.findServer(source) : null;
      if (server != null && message instanceof PeerMessage.StreamProgress progress) {
        maxPositions.merge(
            new Key(server.getInfo().cluster(), progress.partition(), progress.applied().epoch()),
            progress.applied().position(),
            Math::max);
      }
    });
  }

  /** Returns whether {@code cluster} has confirmed {@code row} before {@code endEpoch}. */
  boolean hasConfirmed(String cluster, StreamRow row, long endEpoch) {
    return LongStream.range(row.epoch(), endEpoch)
        .map(epoch -> maxPositions.getOrDefault(new Key(cluster, row.partition(), epoch), 0L))
        .anyMatch(position -> position >= row.row().position());
  }
}
