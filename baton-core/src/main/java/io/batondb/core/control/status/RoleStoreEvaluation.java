package io.batondb.core.control.status;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleStoreContact;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** What the reports show of the role store's members. */
final class RoleStoreEvaluation {
  /** One connection proves that a member runs, and a failed attempt says more than none. */
  private static final Comparator<RoleStoreContact> EVIDENCE_ORDER =
      Comparator.comparingInt(
          member -> member.reachable() == null ? 0 : member.reachable() ? 2 : 1);

  private final PairObservation observation;
  private final Map<String, String> clustersByAddress = new HashMap<>();
  private final List<PairStatus.RoleStoreMemberStatus> members;

  RoleStoreEvaluation(PairObservation observation) {
    this.observation = observation;
    for (String cluster : observation.roles().roles().keySet()) {
      streamMembers(observation.getReports(cluster))
          .filter(RoleStoreContact::near)
          .forEach(member -> clustersByAddress.put(member.address(), cluster));
    }
    members = combineMembers(observation.reports().values());
  }

  private static Stream<RoleStoreContact> streamMembers(Collection<PeerMessage.Report> reports) {
    return reports.stream().flatMap(report -> report.conditions().roleStoreMembers().stream());
  }

  private List<PairStatus.RoleStoreMemberStatus> combineMembers(
      Collection<PeerMessage.Report> reports) {
    SortedMap<String, RoleStoreContact> combined = new TreeMap<>();
    streamMembers(reports)
        .forEach(member ->
            combined.merge(member.address(), member, BinaryOperator.maxBy(EVIDENCE_ORDER)));
    return combined.values().stream()
        .map(member ->
            new PairStatus.RoleStoreMemberStatus(
                member.address(), clustersByAddress.get(member.address()), member.reachable()))
        .toList();
  }

  List<PairStatus.RoleStoreMemberStatus> getMembers() {
    return members;
  }

  /** A member outside both clusters' sites counts as a problem of {@code defaultCluster}. */
  List<Problem> findProblems(String defaultCluster) {
    return members.stream()
        .filter(member -> Boolean.FALSE.equals(member.reachable()))
        .map(member ->
            new Problem(
                Problem.Kind.ROLE_STORE_MEMBER_UNREACHABLE,
                Objects.requireNonNullElse(member.cluster(), defaultCluster),
                null,
                null,
                "no responding server has a working session with member="
                    + member.address()
                    + "; start it, check its disk, renew its certificate, or restore its connections to the servers and the other members"))
        .toList();
  }

  /**
   * Returns why {@code standby} would have no role store after the loss of the site of {@code
   * active}.
   */
  List<String> findSiteLossWarnings(String active, String standby) {
    List<PairStatus.RoleStoreMemberStatus> remaining =
        combineMembers(observation.getReports(standby)).stream()
            .filter(member ->
                Boolean.TRUE.equals(member.reachable()) && !active.equals(member.cluster()))
            .toList();
    int quorumSize = members.size() / 2 + 1;
    if (!members.isEmpty() && remaining.size() < quorumSize) {
      return List.of(
          "a failover would fail after the loss of the site of cluster=%s: cluster=%s reaches %d role store members outside it, and needs %d"
              .formatted(active, standby, remaining.size(), quorumSize));
    }
    if (remaining.size() == quorumSize
        && !clustersByAddress.containsValue(active)
        && remaining.stream().anyMatch(member -> member.cluster() == null)) {
      return List.of(
          "a failover needs all %d reachable role store members, and cluster=%s has no roleStore.nearMembers to show that none is in its site"
              .formatted(quorumSize, active));
    }
    return List.of();
  }
}
