package io.batondb.core.control.recovery;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.transition.TransitionRequests;
import io.batondb.core.message.DocumentCopy;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.Recoveries;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the operator's requests for a last resort with its plan, and starts it once confirmed.
 */
public final class RecoveryService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);

  /** A running server updates its record in the role store once a second. */
  private static final Duration ACTIVITY_INTERVAL = Duration.ofMillis(1500);

  /** A survey makes each replica read the end of its log, which a later survey reports. */
  private static final int MAX_SURVEY_COUNT = 10;

  private static final Duration SURVEY_INTERVAL = Duration.ofMillis(100);

  private final ControlContext context;
  private final TransitionRequests transitions;
  private final PeerPoll<PeerMessage.CopyList, Survey> surveys;

  /** The surveys that also fetch the peers' later copies of documents. */
  private final PeerPoll<PeerMessage.CopyList, Survey> documentSurveys;

  private final Supplier<List<ReplicaCopy>> listCopies;
  private final List<LoadDocumentFetch> loadFetches = new ArrayList<>();
  private final RecoverySteps steps;

  /** {@code listCopies} describes this server's replicas. */
  public RecoveryService(
      ControlContext context,
      TransitionRequests transitions,
      Supplier<List<ReplicaCopy>> listCopies) {
    this.context = context;
    this.transitions = transitions;
    this.listCopies = listCopies;
    surveys = createPoll(requestId -> new PeerMessage.CopyListRequest(requestId, null, null));
    documentSurveys =
        createPoll(requestId ->
            new PeerMessage.CopyListRequest(
                requestId, context.metadata().getUnsharedVersions(), null));
    steps = new RecoverySteps(context, surveys);
  }

  private PeerPoll<PeerMessage.CopyList, Survey> createPoll(LongFunction<Message> createRequest) {
    return new PeerPoll<>(
        context,
        createRequest,
        requestId -> createResponse(requestId, null, null),
        responses ->
            new Survey(
                context.metadata().getTopology(), context.metadata().getRecoveries(), responses));
  }

  private PeerMessage.CopyList createResponse(
      long requestId, @Nullable Map<String, Long> documentVersions, @Nullable String lastLoadPath) {
    RoleStore.Document document =
        documentVersions == null ? null : context.metadata().findNewerDocument(documentVersions);
    return new PeerMessage.CopyList(
        requestId,
        context.metadata().getRoles().recoveryVersion(),
        listCopies.get(),
        document == null
            ? null
            : new DocumentCopy(document.path(), document.version(), document.data()),
        lastLoadPath == null ? null : LoadDocumentFetch.listPage(context.metadata(), lastLoadPath));
  }

  /** Runs every 200 ms. */
  public void advance() {
    steps.advance();
  }

  public void respondToRequest(int serverId, PeerMessage.CopyListRequest request) {
    context
        .peers()
        .send(
            serverId,
            Lane.CONTROL,
            createResponse(
                request.requestId(), request.documentVersions(), request.lastLoadPath()));
  }

  public void receiveCopies(int serverId, PeerMessage.CopyList copies) {
    DocumentCopy copy = copies.document();
    if (copy != null) {
      context
          .metadata()
          .offerDocument(new RoleStore.Document(copy.path(), copy.version(), copy.data()));
    }
    surveys.receiveResponse(serverId, copies.requestId(), copies);
    documentSurveys.receiveResponse(serverId, copies.requestId(), copies);
    List.copyOf(loadFetches).forEach(fetch -> fetch.receiveResponse(serverId, copies));
  }

  public void recoverPartitions(AdminRequest.RecoverPartitions request, Responder responder) {
    Topology topology = context.metadata().getTopology();
    requireOwnCluster(request.cluster());
    request.partitions().forEach(topology::requirePartition);
    String source = request.source();
    if (source != null
        && !source.equals(context.metadata().getRoles().getPeer(request.cluster()))
        && topology.getServers(request.cluster()).stream()
            .noneMatch(server -> server.name().equals(source))) {
      throw BatonException.invalid(
          "source=%s is neither a server of cluster=%s nor the other cluster",
          Diagnostics.describeValue(source), request.cluster());
    }
    collectSurvey(
        responder,
        (cutLimit, survey) -> {
          var planner = new RecoveryPlanner(request, topology, cutLimit, survey);
          checkActivity(
              markPendingElection(planner.getPlan(), survey),
              planner.listMissingServers(),
              plan -> {
                if (request.confirmed()
                    && plan.blockers().isEmpty()
                    && !planner.getDecisions().isEmpty()) {
                  commitDecisions(planner, cutLimit, survey, topology, responder);
                } else {
                  responder.respond(plan);
                }
              });
        });
  }

  public void promoteCluster(AdminRequest.PromoteCluster request, Responder responder) {
    Topology topology = context.metadata().getTopology();
    String cluster = request.transition().target();
    requireOwnCluster(cluster);
    RoleRecord known = context.metadata().getRoles();
    if (request.transition().id().equals(context.metadata().getRecoveries().promotionId())) {
      responder.respond(new RecoveryPlan(cluster, known.epoch(), true, List.of(), List.of(), true));
      return;
    }
    collectSurvey(
        responder,
        (cutLimit, survey) -> {
          RecoveryPlan draft = PromotionPlanner.planPromotion(request, topology, cutLimit, survey);
          String other = cutLimit.roles().getPeer(cluster);
          checkActivity(
              markPendingElection(draft, survey),
              other == null ? List.of() : survey.listUnresponsiveServers(other),
              plan -> {
                if (request.confirmed() && plan.blockers().isEmpty()) {
                  transitions.startPromotion(
                      request.transition(),
                      cutLimit.roles(),
                      responder.mapResponse(
                          response -> response instanceof Failure ? response : plan.markStarted()));
                } else {
                  responder.respond(plan);
                }
              });
        });
  }

  /** Restores the latest documents of the running servers. One that has stopped has none. */
  public void restoreRoleStore(AdminRequest.RestoreRoleStore request, Responder responder) {
    var fetch = new LoadDocumentFetch(context);
    if (!request.confirmed()) {
      restoreDocuments(request, fetch, responder);
      return;
    }
    loadFetches.add(fetch);
    fetch.fetchPages(() -> {
      loadFetches.remove(fetch);
      restoreDocuments(request, fetch, responder);
    });
  }

  private void restoreDocuments(
      AdminRequest.RestoreRoleStore request, LoadDocumentFetch fetch, Responder responder) {
    RoleStore store = context.roleStore();
    collectDocuments(
        responder,
        (cutLimit, survey) ->
            store.read(
                Documents.ROLES,
                stored -> {
                  var blockers = new Blockers();
                  List<ServerInfo> unresponsiveServers =
                      cutLimit.roles().roles().keySet().stream()
                          .flatMap(cluster -> survey.listUnresponsiveServers(cluster).stream())
                          .toList();
                  if (!unresponsiveServers.isEmpty() && !request.poweredOff()) {
                    blockers.addUnfencedServers(unresponsiveServers);
                  }
                  boolean isComplete = stored != null && RoleStoreRestore.isComplete(stored);
                  boolean isOlder = isComplete && context.storeAudit().hasConflict();
                  if (isOlder) {
                    blockers.add(
                        "the role store contradicts the servers' copies; stop its members, give each an empty directory, and restore it with --from");
                  }
                  if (stored == null) {
                    responder.fail(
                        ErrorCode.UNAVAILABLE,
                        "the role store has no quorum; start its members, on empty directories if their data is lost");
                  } else if (isComplete || !request.confirmed() || !blockers.describe().isEmpty()) {
                    responder.respond(
                        new AdminRequest.RoleStorePlan(
                            !isComplete || isOlder, blockers.describe(), false));
                  } else if (!fetch.hasAllPages(survey)) {
                    responder.fail(
                        ErrorCode.UNAVAILABLE,
                        "a running server has not sent all of its load records");
                  } else {
                    LOGGER.warn(
                        "the operator restores the role store at role version={}",
                        cutLimit.roles().version());
                    RoleStoreRestore.run(
                        store,
                        fetch.mergeWithCopy(
                            RoleStoreCopy.create(
                                context.self().name(), context.metadata().listDocuments())),
                        restored -> {
                          if (restored) {
                            responder.respond(
                                new AdminRequest.RoleStorePlan(true, List.of(), true));
                          } else {
                            responder.fail(
                                ErrorCode.OUTCOME_UNKNOWN, "the role store did not answer");
                          }
                        });
                  }
                }));
  }

  /** A peer whose first heartbeat is still due may complete a quorum. */
  private RecoveryPlan markPendingElection(RecoveryPlan plan, Survey survey) {
    return plan.withElectionPending(
        survey.hasPendingElection() || context.peers().hasUndecidedPeer());
  }

  /** A server of the other cluster could mistake a cut link for a loss. */
  private void requireOwnCluster(String cluster) {
    if (!cluster.equals(context.getCluster())) {
      throw BatonException.invalid(
          "cluster=%s must be that of server=%s, which is %s",
          Diagnostics.describeValue(cluster), context.self().name(), context.getCluster());
    }
  }

  /** Calls {@code onSurvey} unless the role record or the topology changes during the survey. */
  private void collectSurvey(Responder responder, BiConsumer<CutLimit, Survey> onSurvey) {
    collectSurvey(surveys, responder, 1, onSurvey);
  }

  /** A response has at most one document, so the survey repeats until it brings none. */
  private void collectDocuments(Responder responder, BiConsumer<CutLimit, Survey> onSurvey) {
    Map<String, Long> versions = context.metadata().getUnsharedVersions();
    collectSurvey(
        documentSurveys,
        responder,
        1,
        (cutLimit, survey) -> {
          if (versions.equals(context.metadata().getUnsharedVersions())) {
            onSurvey.accept(cutLimit, survey);
          } else {
            collectDocuments(responder, onSurvey);
          }
        });
  }

  private void collectSurvey(
      PeerPoll<PeerMessage.CopyList, Survey> poll,
      Responder responder,
      int surveyCount,
      BiConsumer<CutLimit, Survey> onSurvey) {
    RoleRecord roles = context.metadata().getRoles();
    long topologyVersion = context.metadata().getTopology().version();
    poll.collectResult(survey -> {
      CutLimit cutLimit = CutLimit.find(context.metadata(), context.self().id());
      if (cutLimit == null
          || !cutLimit.roles().equals(roles)
          || context.metadata().getTopology().version() != topologyVersion) {
        failAsOutdated(responder);
      } else if (survey.hasUnreadLog() && surveyCount < MAX_SURVEY_COUNT) {
        context
            .scheduler()
            .schedule(
                SURVEY_INTERVAL, () -> collectSurvey(poll, responder, surveyCount + 1, onSurvey));
      } else {
        onSurvey.accept(cutLimit, survey);
      }
    });
  }

  private static void failAsOutdated(Responder responder) {
    responder.fail(
        ErrorCode.UNAVAILABLE, "the role store's documents have changed during the survey");
  }

  /**
   * Blocks {@code plan} if one of {@code unresponsiveServers} is merely cut off from this server.
   */
  private void checkActivity(
      RecoveryPlan plan, List<ServerInfo> unresponsiveServers, Consumer<RecoveryPlan> onPlan) {
    if (unresponsiveServers.isEmpty()) {
      onPlan.accept(plan);
      return;
    }
    var versions = new HashMap<ServerInfo, Long>();
    var runningNames = new ArrayList<String>();
    BiConsumer<ServerInfo, RoleStore.@Nullable Document> recordVersion =
        (server, document) -> {
          if (document != null
              && versions.computeIfAbsent(server, _ -> document.version()) != document.version()) {
            runningNames.add(server.name());
          }
        };
    Runnable finish =
        () ->
            onPlan.accept(
                runningNames.isEmpty()
                    ? plan
                    : plan.withBlocker(
                        "servers=%s run and reach the role store, but not server=%s; repair the network, or stop them"
                            .formatted(runningNames, context.self().name())));
    RoleStore store = context.roleStore();
    ServerRecord.readDocuments(
        store,
        unresponsiveServers,
        recordVersion,
        () ->
            context
                .scheduler()
                .schedule(
                    ACTIVITY_INTERVAL,
                    () ->
                        ServerRecord.readDocuments(
                            store, unresponsiveServers, recordVersion, finish)));
  }

  private void commitDecisions(
      RecoveryPlanner planner,
      CutLimit cutLimit,
      Survey survey,
      Topology topology,
      Responder responder) {
    RoleRecord roles = cutLimit.roles();
    Recoveries recoveries = cutLimit.recoveries().withPartitions(roles, planner.getDecisions());
    if (planner.isFailoverAwaitingGrantors()) {
      // The operator's assurance does not cover a server that responds.
      if (!context
          .peers()
          .getPeers(context.getCluster())
          .filter(peer ->
              survey.hasResponded(peer.getServer().id())
                  || context.peers().isAlive(peer.getServer().id()))
          .allMatch(peer -> peer.getRoleVersion() >= roles.version())) {
        failAsOutdated(responder);
        return;
      }
      recoveries =
          recoveries.withPoweredOffFailover(Objects.requireNonNull(roles.transition()).id());
    }
    Topology placed = planner.placeSeeds();
    steps.commitRecoveries(
        roles,
        recoveries,
        List.of(
            placed.version() != topology.version()
                ? Documents.put(Documents.TOPOLOGY, topology.version(), placed)
                : new RoleStore.Check(Documents.TOPOLOGY, topology.version())),
        outcome -> {
          switch (outcome) {
            case COMMITTED -> {
              LOGGER.warn("the operator has started the recoveries {}", planner.getDecisions());
              responder.respond(planner.getPlan().markStarted());
            }
            case CONFLICT -> failAsOutdated(responder);
            case UNKNOWN ->
                responder.fail(ErrorCode.OUTCOME_UNKNOWN, "the role store did not answer");
          }
        });
  }
}
