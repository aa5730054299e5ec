package io.batondb.core.control.recovery;

import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decides, without I/O, whether an Offline cluster can replace an Active that is gone. */
final class PromotionPlanner {
  private PromotionPlanner() {}

  static RecoveryPlan planPromotion(
      AdminRequest.PromoteCluster request, Topology topology, CutLimit cutLimit, Survey survey) {
    RoleRecord roles = cutLimit.roles();
    String cluster = request.transition().target();
    var blockers = new Blockers();
    var steps = new ArrayList<RecoveryPlan.Step>();
    if (roles.getRole(cluster) != Role.OFFLINE) {
      blockers.add(
          "cluster=%s is %s, not Offline; a Standby takes over with 'baton failover'"
              .formatted(cluster, roles.getRole(cluster)));
      return new RecoveryPlan(cluster, roles.epoch(), true, steps, blockers.describe(), false);
    }
    for (int partition = 0; partition < topology.partitionCount(); partition++) {
      ReplicaCopy leader = survey.findLeader(cluster, partition).orElse(null);
      if (leader == null) {
        blockers.add(
            partition,
            "no leader has a quorum; run 'baton recover --cluster " + cluster + "' first");
      } else if (leader.position() == 0 && !request.allowEmpty()) {
        blockers.add(
            partition,
            "cluster=" + cluster + " has no copy; add --allow-empty to continue without the rows");
      } else {
        String server = Objects.requireNonNull(topology.findServer(leader.getServerId())).name();
        steps.add(
            new RecoveryPlan.Step(
                partition,
                server,
                leader.position() == 0 ? null : cluster,
                cutLimit.getSafePosition(cluster, leader),
                leader.timeMillis(),
                false));
      }
    }
    checkPair(request, roles, topology, survey, blockers);
    return new RecoveryPlan(cluster, roles.epoch(), true, steps, blockers.describe(), false);
  }

  private static void checkPair(
      AdminRequest.PromoteCluster request,
      RoleRecord roles,
      Topology topology,
      Survey survey,
      Blockers blockers) {
    String cluster = request.transition().target();
    String other = Objects.requireNonNull(roles.getPeer(cluster));
    List<ServerInfo> unresponsiveServers = survey.listUnresponsiveServers(other);
    if (unresponsiveServers.size() < topology.getServers(other).size()) {
      blockers.add(
          ("cluster=%s responds, and has the newer data; use 'baton recover --cluster %s' and"
                  + " 'baton rejoin %s', or stop all of its servers")
              .formatted(other, other, cluster));
    } else if (!request.poweredOff()) {
      // While its peer is Offline, the Active renews its leases among its own servers.
      blockers.addUnfencedServers(unresponsiveServers);
    }
    if (!survey.haveGrantorsResponded(roles, cluster)) {
      blockers.add(
          "a majority of the grantors %s does not respond; start them, with empty disks if need be"
              .formatted(roles.getGrantors(cluster)));
    }
    if (roles.hasTransition(Transition.Kind.FAILOVER) && roles.getActive() == null) {
      blockers.add(
          "a failover has not promoted its target yet; end it with 'baton failover --abort'");
    }
  }
}
