package io.batondb.verification.simulation.check;

import io.batondb.core.message.PeerMessage;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.storage.GroupLog;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * P9: a Raft member sends a vote, a vote request or an acknowledgement only once it is on its disk.
 */
public final class VoteCheck {
  private VoteCheck() {}

  public static void install(SimulatedPair pair, Network network) {
    network.addObserver((source, _, message) -> {
      if (message instanceof PeerMessage.RaftEnvelope envelope) {
        SimulatedServer server = pair.findServer(source);
        if (server != null
            && !isDurable(
                envelope,
                () ->
                    pair.getLogs()
                        .findLog(server, envelope.partition(), envelope.fromMemberId()))) {
          throw new AssertionError(
              "P9: server=%s sent %s before it was on disk".formatted(server, envelope));
        }
      }
    });
  }

  private static boolean isDurable(
      PeerMessage.RaftEnvelope envelope, Supplier<@Nullable GroupLog> findLog) {
    Predicate<Predicate<GroupLog>> holds =
        condition -> Optional.ofNullable(findLog.get()).filter(condition).isPresent();
    return switch (envelope.message()) {
      case RaftMessage.VoteRequest request when request.kind() != RaftMessage.VoteKind.PRE_VOTE ->
          holds.test(log -> log.hasVote(request.term(), envelope.fromMemberId()));
      case RaftMessage.VoteResponse response when response.granted() && !response.preVote() ->
          holds.test(log -> log.hasVote(response.term(), envelope.toMemberId()));
      case RaftMessage.AppendAccepted accepted when accepted.matchIndex() > 0 ->
          holds.test(log -> log.getLastPoint().index() >= accepted.matchIndex());
      default -> true;
    };
  }
}
