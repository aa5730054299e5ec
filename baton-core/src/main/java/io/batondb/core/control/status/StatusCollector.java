package io.batondb.core.control.status;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.ServerInfo;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Gathers a {@link PairStatus} from all servers that are alive. Callers that arrive during a round
 * share the next one.
 */
public final class StatusCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ControlContext context;
  private final PeerPoll<PeerMessage.Report, Round> poll;
  private final PeerPoll<PeerMessage.Report, Round> clusterPoll;

  /** The reports of one poll, and their evaluation. */
  public record Round(PairObservation observation, PairStatus status) {}

  /** {@code createReport} returns this server's report for a request id. */
  public StatusCollector(ControlContext context, LongFunction<PeerMessage.Report> createReport) {
    this.context = context;
    poll = createPoll(_ -> true, createReport);
    clusterPoll = createPoll(server -> server.cluster().equals(context.getCluster()), createReport);
  }

  private PeerPoll<PeerMessage.Report, Round> createPoll(
      Predicate<ServerInfo> isPolled, LongFunction<PeerMessage.Report> createReport) {
    return new PeerPoll<>(
        context,
        isPolled,
        PeerMessage.ReportRequest::new,
        createReport,
        reports -> {
          PairObservation observation =
              PairObservation.fromMetadata(context.metadata(), context.getTimeMillis(), reports);
          return new Round(observation, PairEvaluation.evaluateStatus(observation));
        });
  }

  /** Like {@link #collectStatus}, with the reports. */
  public void collectRound(Consumer<Round> onRound) {
    poll.collectResult(onRound);
  }

  /** Passes a status that was gathered after this call to {@code onStatus}. */
  public void collectStatus(Consumer<PairStatus> onStatus) {
    poll.collectResult(round -> onStatus.accept(round.status()));
  }

  /** Like {@link #collectStatus}, but without the reports of the other cluster. */
  public void collectClusterStatus(Consumer<PairStatus> onStatus) {
    clusterPoll.collectResult(round -> onStatus.accept(round.status()));
  }

  /**
   * Like {@link #collectStatus}, but a server that has just started first waits, for at most a
   * second, for the heartbeats of its peers.
   */
  public void collectSettledStatus(Consumer<PairStatus> onStatus) {
    if (context.peers().hasUndecidedPeer()) {
      context.scheduler().schedule(POLL_INTERVAL, () -> collectSettledStatus(onStatus));
    } else {
      collectStatus(onStatus);
    }
  }

  public void respondToRequest(int serverId, PeerMessage.ReportRequest request) {
    poll.respondToRequest(serverId, request.requestId());
  }

  public void receiveReport(int serverId, PeerMessage.Report report) {
    context.grantors().recordHeartbeatAge(serverId, report.heartbeatAge());
    poll.receiveResponse(serverId, report.requestId(), report);
    clusterPoll.receiveResponse(serverId, report.requestId(), report);
  }
}
