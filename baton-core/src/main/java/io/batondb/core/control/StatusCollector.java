package io.batondb.core.control;

import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.status.PairEvaluation;
import io.batondb.core.status.PairObservation;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a {@link PairStatus} from all servers that are alive. Callers that arrive during a round
 * share the next one.
 */
public final class StatusCollector {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final NodeContext context;
  private final LongFunction<PeerMessage.Report> createReport;
  private List<Consumer<PairStatus>> waiters = new ArrayList<>();
  private @Nullable Round round;

  private record Round(
      long id,
      Set<Integer> pendingServerIds,
      Map<Integer, PeerMessage.Report> reports,
      List<Consumer<PairStatus>> waiters) {}

  /** {@code createReport} returns this server's report for a request id. */
  public StatusCollector(NodeContext context, LongFunction<PeerMessage.Report> createReport) {
    this.context = context;
    this.createReport = createReport;
  }

  /** Passes a status that was gathered after this call to {@code onStatus}. */
  public void collectStatus(Consumer<PairStatus> onStatus) {
    waiters.add(onStatus);
    startRound();
  }

  /**
   * Like {@link #collectStatus}, but a server that has just started first waits, for at most a
   * second, for the heartbeats of its peers.
   */
  public void collectSettledStatus(Consumer<PairStatus> onStatus) {
    if (context.peers().hasUndecidedPeer()) {
      context.getScheduler().schedule(POLL_INTERVAL, () -> collectSettledStatus(onStatus));
    } else {
      collectStatus(onStatus);
    }
  }

  private void startRound() {
    if (round != null || waiters.isEmpty()) {
      return;
    }
    var next =
        new Round(
            context.getScheduler().getRandom().nextLong(),
            new HashSet<>(),
            new TreeMap<>(),
            waiters);
    round = next;
    waiters = new ArrayList<>();
    for (ServerInfo server : context.metadata().getTopology().servers()) {
      if (server.id() != context.self().id() && context.peers().isAlive(server.id())) {
        next.pendingServerIds().add(server.id());
        context.peers().send(server.id(), Lane.CONTROL, new PeerMessage.ReportRequest(next.id()));
      }
    }
    context
        .getScheduler()
        .schedule(
            next.pendingServerIds().isEmpty() ? Duration.ZERO : TIMEOUT,
            () -> finishRound(next.id()));
  }

  public void answerRequest(int serverId, PeerMessage.ReportRequest request) {
    context.peers().send(serverId, Lane.CONTROL, createReport.apply(request.requestId()));
  }

  public void receiveReport(int serverId, PeerMessage.Report report) {
    context.peers().recordSilence(serverId, report.silence());
    if (round != null
        && round.id() == report.requestId()
        && round.pendingServerIds().remove(serverId)) {
      round.reports().put(serverId, report);
      if (round.pendingServerIds().isEmpty()) {
        finishRound(round.id());
      }
    }
  }

  private void finishRound(long id) {
    Round finished = round;
    if (finished == null || finished.id() != id) {
      return;
    }
    round = null;
    finished.reports().put(context.self().id(), createReport.apply(id));
    PairStatus status =
        PairEvaluation.evaluateStatus(
            PairObservation.fromMetadata(
                context.metadata(), context.getTimeMillis(), finished.reports()));
    finished.waiters().forEach(waiter -> waiter.accept(status));
    startRound();
  }
}
