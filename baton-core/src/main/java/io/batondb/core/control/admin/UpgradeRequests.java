package io.batondb.core.control.admin;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.DocumentUpdate;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.UpgradeStatus;
import io.batondb.protocol.schema.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Reports and raises the pair's feature level. The transaction that raises it checks the release of
 * every server, and a server registers another release in one that checks the level. So no server
 * that runs lacks the level, whatever the timing.
 */
record UpgradeRequests(
    ControlContext context, StatusCollector statusCollector, ChangeBarrier barrier) {
  void respondWithStatus(Responder responder) {
    decideWithStatus(responder, (_, status) -> status);
  }

  /** Responds once every server that has a lease knows the level. */
  void raiseLevel(int level, Responder responder) {
    decideWithStatus(
        barrier.delayResponse(responder),
        (update, status) -> {
          if (level <= status.featureLevel()) {
            return status;
          }
          if (level != status.targetLevel() || !status.blockers().isEmpty()) {
            throw BatonException.conflict(
                "cannot raise featureLevel=%d to %d, with servers that support up to %d: %s",
                status.featureLevel(), level, status.targetLevel(), status.blockers());
          }
          update.put(
              Documents.CATALOG,
              update.get(Documents.CATALOG, Catalog.class).withFeatureLevel(level));
          return new UpgradeStatus(level, level, status.servers(), List.of());
        });
  }

  private void decideWithStatus(
      Responder responder, BiFunction<DocumentUpdate, UpgradeStatus, UpgradeStatus> decide) {
    statusCollector.collectStatus(pairStatus -> {
      Topology topology = context.metadata().getTopology();
      var paths = new ArrayList<>(List.of(Documents.CATALOG, Documents.TOPOLOGY));
      topology.servers().forEach(server -> paths.add(Documents.getReleasePath(server.id())));
      DocumentUpdate.run(
          context,
          responder,
          paths,
          update -> {
            UpgradeStatus result =
                decide.apply(update, createStatus(update, topology, pairStatus.problems()));
            return () -> responder.respond(result);
          });
    });
  }

  private static UpgradeStatus createStatus(
      DocumentUpdate update, Topology topology, List<Problem> problems) {
    if (update.getVersion(Documents.TOPOLOGY) != topology.version()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "the topology has changed since version=" + topology.version());
    }
    int featureLevel = update.get(Documents.CATALOG, Catalog.class).featureLevel();
    int targetLevel = featureLevel;
    var servers = new ArrayList<UpgradeStatus.Server>();
    for (ServerInfo server : topology.servers()) {
      String path = Documents.getReleasePath(server.id());
      Release release = update.getVersion(path) == 0 ? null : update.get(path, Release.class);
      servers.add(new UpgradeStatus.Server(server.name(), server.cluster(), release));
      targetLevel = Math.max(targetLevel, release == null ? 0 : release.maxLevel());
    }
    return new UpgradeStatus(
        featureLevel,
        targetLevel,
        servers,
        targetLevel == featureLevel ? List.of() : listBlockers(targetLevel, servers, problems));
  }

  private static List<String> listBlockers(
      int targetLevel, List<UpgradeStatus.Server> servers, List<Problem> problems) {
    var blockers = new ArrayList<String>();
    for (UpgradeStatus.Server server : servers) {
      if (server.release() == null) {
        blockers.add(
            "server=%s has registered no version; start it, or remove it".formatted(server.name()));
      } else if (!server.release().supportsLevel(targetLevel)) {
        blockers.add(
            "server=%s has %s; upgrade it".formatted(server.name(), server.release().describe()));
      }
    }
    problems.stream()
        .filter(problem -> problem.kind() == Problem.Kind.LINKED_CLUSTER_BEHIND)
        .map(Problem::message)
        .distinct()
        .forEach(blockers::add);
    return blockers;
  }
}
