package io.batondb.core.control.status;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a {@link PairStatus} from all servers that are alive. Callers that arrive during a round
 * share the next one. The replicas of {@link MovingLeaders} are polled again first.
 */
public final class StatusCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  static final int MIN_BACKGROUND_PARTITION_COUNT = 256;

  /** An election, and a round trip in which the new leader learns the Standby's position. */
  private static final Duration REPEAT_DELAY = Duration.ofMillis(120);

  private static final int MAX_REPEAT_COUNT = 3;

  private final ControlContext context;
  private final PeerPoll<PeerMessage.Report, Evaluation> poll;
  private final PeerPoll<PeerMessage.Report, Evaluation> clusterPoll;
  private final PeerPoll<PeerMessage.Report, Map<Integer, PeerMessage.Report>> repeatPoll;

  /** The servers for which each evaluation waits in {@link #repeatPoll}. */
  private final List<Set<Integer>> repeatedServerIds = new ArrayList<>();

  /** The reports of one poll, and their evaluation. */
  public record Round(PairObservation observation, PairStatus status) {}

  /** {@code createReport} returns this server's report for a request id. */
  public StatusCollector(ControlContext context, LongFunction<PeerMessage.Report> createReport) {
    this.context = context;
    poll = createPoll(_ -> true, createReport);
    clusterPoll = createPoll(server -> server.cluster().equals(context.getCluster()), createReport);
    repeatPoll =
        new PeerPoll<>(
            context,
            server -> repeatedServerIds.stream().anyMatch(ids -> ids.contains(server.id())),
            PeerMessage.ReportRequest::new,
            createReport,
            reports -> reports);
  }

  private PeerPoll<PeerMessage.Report, Evaluation> createPoll(
      Predicate<ServerInfo> isPolled, LongFunction<PeerMessage.Report> createReport) {
    return new PeerPoll<>(
        context, isPolled, PeerMessage.ReportRequest::new, createReport, Evaluation::new);
  }

  /**
   * The evaluation of one poll, which its callers share. That of a large pair takes over 10 ms, so
   * it runs on another thread.
   */
  private final class Evaluation {
    private final RoleRecord polledRoles = context.metadata().getRoles();
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean finished;

    /** Null if the roles or the topology have changed during the evaluation. */
    private @Nullable Round round;

    Evaluation(Map<Integer, PeerMessage.Report> reports) {
      evaluateReports(reports, 0);
    }

    private void evaluateReports(Map<Integer, PeerMessage.Report> reports, int repeatCount) {
      PairObservation observation =
          PairObservation.fromMetadata(context.metadata(), context.getTimeMillis(), reports);
      // Nothing delays a role change once it has stopped the writes.
      Set<Integer> serverIds =
          repeatCount < MAX_REPEAT_COUNT && polledRoles.getActive() != null
              ? MovingLeaders.findReplicaServerIds(observation)
              : Set.of();
      if (!observation.roles().equals(polledRoles)) {
        finish(null);
      } else if (!serverIds.isEmpty()) {
        context
            .scheduler()
            .schedule(REPEAT_DELAY, () -> repeatPoll(serverIds, reports, repeatCount));
      } else if (observation.topology().partitionCount() < MIN_BACKGROUND_PARTITION_COUNT) {
        finish(new Round(observation, PairEvaluation.evaluateStatus(observation)));
      } else {
        context
            .scheduler()
            .computeInBackground(
                () -> PairEvaluation.evaluateStatus(observation),
                status -> finish(createRound(observation, status)));
      }
    }

    private void repeatPoll(
        Set<Integer> serverIds, Map<Integer, PeerMessage.Report> reports, int repeatCount) {
      repeatedServerIds.add(serverIds);
      repeatPoll.collectResult(laterReports -> {
        repeatedServerIds.remove(serverIds);
        evaluateReports(MovingLeaders.mergeReports(reports, laterReports), repeatCount + 1);
      });
    }

    /** A caller may rely on the status being derived from the server's present documents. */
    private @Nullable Round createRound(PairObservation observation, PairStatus status) {
      PairObservation current =
          PairObservation.fromMetadata(
              context.metadata(), observation.timeMillis(), observation.reports());
      if (current.equals(observation)) {
        return new Round(observation, status);
      }
      return current.roles().equals(observation.roles())
              && current.topology().equals(observation.topology())
          ? new Round(current, PairEvaluation.evaluateStatus(current))
          : null;
    }

    private void finish(@Nullable Round result) {
      round = result;
      finished = true;
      waiters.forEach(Runnable::run);
    }

    void awaitRound(Consumer<Round> onRound, Runnable onOutdated) {
      if (!finished) {
        waiters.add(() -> awaitRound(onRound, onOutdated));
      } else if (round == null) {
        onOutdated.run();
      } else {
        onRound.accept(round);
      }
    }
  }

  private void collectRound(
      PeerPoll<PeerMessage.Report, Evaluation> source, Consumer<Round> onRound) {
    source.collectResult(
        evaluation -> evaluation.awaitRound(onRound, () -> collectRound(source, onRound)));
  }

  /** Like {@link #collectStatus}, with the reports. */
  public void collectRound(Consumer<Round> onRound) {
    collectRound(poll, onRound);
  }

  /** Passes a status that was gathered after this call to {@code onStatus}. */
  public void collectStatus(Consumer<PairStatus> onStatus) {
    collectRound(poll, round -> onStatus.accept(round.status()));
  }

  /** Like {@link #collectStatus}, but without the reports of the other cluster. */
  public void collectClusterStatus(Consumer<PairStatus> onStatus) {
    collectRound(clusterPoll, round -> onStatus.accept(round.status()));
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
    repeatPoll.receiveResponse(serverId, report.requestId(), report);
  }
}
