package io.batondb.core.control.topology;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Names;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The operator's changes of a pair's servers. Each returns its argument if the change has been made
 * already.
 */
public final class ServerChanges {
  private static final int MAX_SERVER_COUNT = 1000;

  private ServerChanges() {}

  /**
   * Adds {@code server} under a new id, or ends its drain, for which its CQL address may be
   * omitted.
   */
  public static Topology addServer(Topology topology, ServerInfo server) {
    Names.validate("server", server.name());
    Names.validate("zone", server.zone());
    Address.parse("address", server.address());
    if (!topology.placement().containsKey(server.cluster())) {
      throw BatonException.invalid(
          "cluster=%s is not one of %s",
          Diagnostics.describeValue(server.cluster()), topology.placement().keySet());
    }
    for (ServerInfo other : topology.servers()) {
      ServerInfo requested = server.withId(other.id());
      if (other.equals(requested) || other.withoutCqlAddress().equals(requested)) {
        return setDraining(topology, other, false);
      }
      if (other.name().equals(server.name()) || other.address().equals(server.address())) {
        throw BatonException.conflict(
            "server=%s exists with address=%s, httpUrl=%s, cqlAddress=%s, zone=%s in cluster=%s",
            other.name(),
            other.address(),
            other.httpUrl(),
            Objects.requireNonNullElse(other.cqlAddress(), "none"),
            other.zone(),
            other.cluster());
      }
    }
    validateCqlAddress(topology, server);
    if (topology.servers().size() >= MAX_SERVER_COUNT) {
      throw new BatonException(
          ErrorCode.TOO_LARGE, "a pair has at most " + MAX_SERVER_COUNT + " servers");
    }
    return topology.withServers(
        Stream.concat(
                topology.servers().stream(), Stream.of(server.withId(topology.lastServerId() + 1)))
            .toList(),
        topology.drainingServerIds());
  }

  private static void validateCqlAddress(Topology topology, ServerInfo server) {
    String address = server.cqlAddress();
    if (address == null) {
      return;
    }
    Address.parse("cqlAddress", address);
    for (ServerInfo other : topology.servers()) {
      if (!other.name().equals(server.name()) && address.equals(other.cqlAddress())) {
        throw BatonException.conflict("server=%s has cqlAddress=%s", other.name(), address);
      }
    }
  }

  /** Keeps the server's id, and with it its replicas. */
  public static Topology setAddress(Topology topology, AdminRequest.SetServerAddress request) {
    Address.parse("address", request.address());
    ServerInfo server = topology.getServer(request.name());
    var moved =
        new ServerInfo(
            server.id(),
            server.name(),
            server.cluster(),
            server.zone(),
            request.address(),
            request.httpUrl(),
            request.cqlAddress());
    validateCqlAddress(topology, moved);
    for (ServerInfo other : topology.servers()) {
      if (other.id() != server.id()
          && (other.address().equals(moved.address()) || other.httpUrl().equals(moved.httpUrl()))) {
        throw BatonException.conflict(
            "server=%s has address=%s and httpUrl=%s; choose others for server=%s, or move that server first",
            other.name(), other.address(), other.httpUrl(), server.name());
      }
    }
    return moved.equals(server)
        ? topology
        : topology.withServers(
            topology.servers().stream().map(other -> other.equals(server) ? moved : other).toList(),
            topology.drainingServerIds());
  }

  public static Topology drainServer(Topology topology, String name) {
    ServerInfo server = topology.getServer(name);
    Topology next = setDraining(topology, server, true);
    int replicaCount = Placement.getMinReplicaCount(topology, server.cluster());
    int remainingCount = Placement.getReplicaCount(next, server.cluster());
    if (remainingCount < replicaCount) {
      throw BatonException.conflict(
          "cluster=%s would have %d servers left for %d replicas of each partition; add a server first",
          server.cluster(), remainingCount, replicaCount);
    }
    return next;
  }

  /** {@code status} must have been gathered for this request. */
  public static Topology removeServer(
      Topology topology, RoleRecord roles, PairStatus status, AdminRequest.RemoveServer request) {
    String name = request.name();
    ServerInfo server = topology.findServer(name);
    if (server == null) {
      return topology;
    }
    List<PairStatus.PartitionStatus> partitions = status.getCluster(server.cluster()).partitions();
    if (!topology.drainingServerIds().contains(server.id())
        || !topology.getPartitions(server).isEmpty()
        || partitions.size() < topology.partitionCount()
        || partitions.stream().anyMatch(partition -> partition.voterIds().contains(server.id()))
        || roles.getGrantors(server.cluster()).getLast().serverIds().contains(server.id())) {
      throw BatonException.conflict("server=%s has not been drained completely", name);
    }
    // A removed server counts as having every role record, which holds only if it grants no more.
    if (!request.poweredOff() && roles.listsGrantor(server.id())) {
      throw BatonException.conflict(
          "server=%s may still grant leases, because a majority of its former grantor list has not confirmed its replacement; reconnect those servers, or power this one off and pass --powered-off",
          name);
    }
    return topology.withServers(
        topology.servers().stream().filter(other -> other.id() != server.id()).toList(),
        getOtherDrainingIds(topology, server).toList());
  }

  private static Topology setDraining(Topology topology, ServerInfo server, boolean draining) {
    return topology.drainingServerIds().contains(server.id()) == draining
        ? topology
        : topology.withServers(
            topology.servers(),
            Stream.concat(
                    getOtherDrainingIds(topology, server),
                    Stream.of(server.id()).filter(_ -> draining))
                .toList());
  }

  private static Stream<Integer> getOtherDrainingIds(Topology topology, ServerInfo server) {
    return topology.drainingServerIds().stream().filter(serverId -> serverId != server.id());
  }
}
