package io.batondb.verification.simulation.cluster;

import io.batondb.core.NodeSettings;
import io.batondb.core.metadata.Documents;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.routing.Router;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.SimulatedDisk;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import io.batondb.verification.simulation.storage.SimulatedRowStore;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The servers and the role store of a pair, or of a single cluster. Each cluster is in the site of
 * its name.
 */
public final class SimulatedPair {
  private final SimulatedRoleStore roleStore;
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final Map<Machine, SimulatedServer> serversByMachine = new HashMap<>();
  private final List<SimulatedRowStore.Observer> rowObservers = new ArrayList<>();
  private final List<BiConsumer<RoleRecord, RoleRecord>> roleObservers = new ArrayList<>();
  private final Topology topology;
  private RoleRecord roles;

  /** Creates a pair whose first cluster is Active. Its servers are not started. */
  SimulatedPair(
      Network network,
      String name,
      List<String> clusters,
      int serverCount,
      int partitionCount,
      NodeSettings settings) {
    roleStore =
        new SimulatedRoleStore(
            network,
            network.addMachine(
                name + "-role-store", clusters.size() == 1 ? clusters.getFirst() : "central"));
    for (String cluster : clusters) {
      for (int number = 1; number <= serverCount; number++) {
        Machine machine = network.addMachine(cluster + "-" + number, cluster);
        var info =
            new ServerInfo(
                servers.size() + 1,
                machine.getName(),
                cluster,
                "zone-" + number % 3,
                machine.getAddress(),
                "http://" + machine.getName());
        servers.add(
            new SimulatedServer(
                info,
                machine,
                new SimulatedDisk(network.getEvents()),
                settings,
                roleStore,
                this::notifyRowObservers));
        serversByMachine.put(machine, servers.getLast());
      }
    }
    roleStore.applyTransaction(
        Documents.createPair(
            name + "-id",
            name,
            clusters.getFirst(),
            servers.stream().map(SimulatedServer::getInfo).toList(),
            partitionCount));
    topology = Json.decode(roleStore.getDocument(Documents.TOPOLOGY).data(), Topology.class);
    roles = Json.decode(roleStore.getDocument(Documents.ROLES).data(), RoleRecord.class);
    roleStore.addObserver(this::notifyRoleObservers);
  }

  private void notifyRowObservers(int partition, StoredRow row) {
    rowObservers.forEach(observer -> observer.onRowApplied(partition, row));
  }

  private void notifyRoleObservers(RoleStore.Document document) {
    if (document.path().equals(Documents.ROLES)) {
      RoleRecord previous = roles;
      roles = Json.decode(document.data(), RoleRecord.class);
      roleObservers.forEach(observer -> observer.accept(previous, roles));
    }
  }

  /** Passes each row that any server applies to {@code observer}. */
  public void addRowObserver(SimulatedRowStore.Observer observer) {
    rowObservers.add(observer);
  }

  /**
   * Passes the previous and the next role record to {@code observer}, at the moment of each commit.
   */
  public void addRoleObserver(BiConsumer<RoleRecord, RoleRecord> observer) {
    roleObservers.add(observer);
  }

  public SimulatedRoleStore getRoleStore() {
    return roleStore;
  }

  /** Returns the true role record, which no server may have seen yet. */
  public RoleRecord getRoles() {
    return roles;
  }

  public Topology getTopology() {
    return topology;
  }

  public int getPartitionCount() {
    return topology.partitionCount();
  }

  public List<String> getClusters() {
    return List.copyOf(topology.placement().keySet());
  }

  public List<SimulatedServer> getServers() {
    return Collections.unmodifiableList(servers);
  }

  public List<SimulatedServer> getServers(String cluster) {
    return servers.stream().filter(server -> server.getInfo().cluster().equals(cluster)).toList();
  }

  public @Nullable SimulatedServer findServer(Machine machine) {
    return serversByMachine.get(machine);
  }

  /** Returns the servers that hold {@code partition} in {@code cluster}, preferred leader first. */
  public List<SimulatedServer> getReplicas(String cluster, int partition) {
    return topology.getReplicas(cluster, partition).stream()
        .map(id -> servers.get(id - 1))
        .toList();
  }

  /**
   * Returns whether {@code condition} holds for a majority of the replicas of {@code partition} in
   * {@code cluster}.
   */
  public boolean hasMajority(String cluster, int partition, Predicate<SimulatedServer> condition) {
    List<SimulatedServer> replicas = getReplicas(cluster, partition);
    return replicas.stream().filter(condition).count() > replicas.size() / 2;
  }

  public List<String> getSeeds() {
    return servers.stream().map(server -> server.getInfo().address()).toList();
  }

  /**
   * Returns a started router on {@code process}. {@code pinnedCluster} is null to follow the
   * Active.
   */
  public Router startRouter(SimulatedProcess process, @Nullable String pinnedCluster) {
    var router = new Router(getSeeds(), pinnedCluster, process, process);
    router.start();
    return router;
  }
}
