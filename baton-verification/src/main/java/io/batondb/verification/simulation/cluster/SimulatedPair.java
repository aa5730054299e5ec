package io.batondb.verification.simulation.cluster;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.topology.ServerChanges;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.Recoveries;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.producer.PathChoice;
import io.batondb.producer.Router;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.schema.Catalog;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.SimulatedBackupLocations;
import io.batondb.verification.simulation.storage.SimulatedDisk;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import io.batondb.verification.simulation.storage.StoredRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers and the role store of a pair, or of a single cluster. Each cluster is in the site of
 * its name.
 */
public final class SimulatedPair {
  /** Sees each row that a server applies, also when it replays its log. */
  @FunctionalInterface
  public interface RowObserver {
    void onRowApplied(SimulatedServer server, int partition, StoredRow row);
  }

  /** Sees each start of a process under a server's name but the first. */
  @FunctionalInterface
  public interface RestartObserver {
    void onRestart(SimulatedServer server, boolean afterCrash);
  }

  private final Network network;
  private final NodeSettings settings;
  private final SimulatedRoleStore roleStore;
  private final SimulatedBackupLocations backupLocations;
  private final DurableLogs logs = new DurableLogs();

  /** In the order of their creation, removed servers included. */
  private final Map<Machine, SimulatedServer> serversByMachine = new LinkedHashMap<>();

  /** The server with id {@code n} is at index {@code n - 1}. One that was added again repeats. */
  private final List<SimulatedServer> serversById = new ArrayList<>();

  private final Map<Machine, SimulatedServer> duplicatesByMachine = new HashMap<>();
  private final Set<Integer> droppedTableIds = new HashSet<>();
  private final List<RowObserver> rowObservers = new ArrayList<>();
  private final List<RestartObserver> restartObservers = new ArrayList<>();
  private final List<BiConsumer<RoleRecord, RoleRecord>> roleObservers = new ArrayList<>();
  private final List<Consumer<LossReport>> lossObservers = new ArrayList<>();
  private final SortedMap<Long, LossReport> lossReports = new TreeMap<>();
  private final List<Recoveries> recoveries = new ArrayList<>();
  private Topology topology;
  private RoleRecord roles;
  private final List<Restore> restores = new ArrayList<>();

  /** The disks of {@code cluster} have gone back from one time to an earlier one. */
  public record Restore(String cluster, long copiedAtNanos, long restoredAtNanos) {
    public boolean hasErased(long appliedAtNanos) {
      return appliedAtNanos >= copiedAtNanos && appliedAtNanos <= restoredAtNanos;
    }
  }

  /** Creates a pair whose first cluster is Active. Its servers are not started. */
  SimulatedPair(
      Network network,
      SimulatedBackupLocations backupLocations,
      String name,
      List<String> clusters,
      int serverCount,
      int partitionCount,
      NodeSettings settings) {
    this.network = network;
    this.backupLocations = backupLocations;
    this.settings = settings;
    roleStore =
        new SimulatedRoleStore(
            network,
            network.addMachine(
                name + "-role-store", clusters.size() == 1 ? clusters.getFirst() : "central"));
    var servers = new ArrayList<ServerInfo>();
    for (String cluster : clusters) {
      for (int number = 1; number <= serverCount; number++) {
        servers.add(describeServer(servers.size() + 1, cluster, number));
      }
    }
    roleStore.applyTransaction(
        Documents.createPair(name + "-id", name, clusters.getFirst(), servers, partitionCount));
    topology = Json.decode(roleStore.getDocument(Documents.TOPOLOGY).data(), Topology.class);
    roles = Json.decode(roleStore.getDocument(Documents.ROLES).data(), RoleRecord.class);
    servers.forEach(this::createServer);
    roleStore.addObserver(this::recordDocument);
  }

  public static ServerInfo describeServer(int id, String cluster, int number) {
    String name = cluster + "-" + number;
    return new ServerInfo(
        id, name, cluster, "zone-" + number % 3, Machine.formatAddress(name), "http://" + name);
  }

  private SimulatedServer createServer(ServerInfo info) {
    var server =
        new SimulatedServer(
            this,
            info,
            network.addMachine(info.name(), info.cluster()),
            new SimulatedDisk(network.getEvents()),
            settings);
    serversByMachine.put(server.getMachine(), server);
    serversById.add(server);
    return server;
  }

  /** A retried request may add a removed server again, which then has another id. */
  private void startAddedServer(ServerInfo info) {
    for (SimulatedServer removed : serversByMachine.values()) {
      if (removed.getInfo().name().equals(info.name())) {
        serversById.add(removed);
        network.getEvents().schedule(Duration.ZERO, () -> removed.restartAs(info));
        return;
      }
    }
    network.getEvents().schedule(Duration.ZERO, createServer(info)::start);
  }

  private void recordDocument(RoleStore.Document document) {
    if (document.path().equals(Documents.ROLES)) {
      RoleRecord previous = roles;
      roles = Json.decode(document.data(), RoleRecord.class);
      roleObservers.forEach(observer -> observer.accept(previous, roles));
    } else if (document.path().equals(Documents.TOPOLOGY)) {
      int previousServerId = topology.lastServerId();
      topology = Json.decode(document.data(), Topology.class);
      network
          .getEvents()
          .logEvent(
              "topology: %s generations=%s draining=%s"
                  .formatted(
                      topology.placement(), topology.generations(), topology.drainingServerIds()));
      if (topology.lastServerId() > previousServerId) {
        startAddedServer(Objects.requireNonNull(topology.findServer(topology.lastServerId())));
      }
    } else if (document.path().equals(Documents.RECOVERIES)) {
      recoveries.add(Json.decode(document.data(), Recoveries.class));
      network.getEvents().logEvent(recoveries.getLast().toString());
    } else if (document.path().equals(Documents.CATALOG)) {
      Catalog catalog = Json.decode(document.data(), Catalog.class);
      IntStream.range(1, catalog.nextTableId())
          .filter(
              tableId -> catalog.listAllTables().stream().noneMatch(table -> table.id() == tableId))
          .forEach(droppedTableIds::add);
    } else if (document.path().startsWith(Documents.LOSSES) && document.version() > 0) {
      LossReport stored = Json.decode(document.data(), LossReport.class);
      network.getEvents().logEvent(stored.toString());
      LossReport report = UnverifiedTails.excludeFrom(stored, this);
      lossReports.put(report.epoch(), report);
      lossObservers.forEach(observer -> observer.accept(report));
    }
  }

  void notifyRowObservers(SimulatedServer server, int partition, StoredRow row) {
    rowObservers.forEach(observer -> observer.onRowApplied(server, partition, row));
  }

  void notifyRestartObservers(SimulatedServer server, boolean afterCrash) {
    restartObservers.forEach(observer -> observer.onRestart(server, afterCrash));
  }

  public void addRestartObserver(RestartObserver observer) {
    restartObservers.add(observer);
  }

  public void addRowObserver(RowObserver observer) {
    rowObservers.add(observer);
  }

  /**
   * Passes the previous and the next role record to {@code observer}, at the moment of each commit.
   */
  public void addRoleObserver(BiConsumer<RoleRecord, RoleRecord> observer) {
    roleObservers.add(observer);
  }

  /**
   * Passes each loss report to {@code observer} when it is created, and again when it becomes
   * final.
   */
  public void addLossObserver(Consumer<LossReport> observer) {
    lossObservers.add(observer);
  }

  /**
   * Returns whether the change from {@code previous} to {@code next} is the promotion of a forced
   * failover.
   */
  public static boolean isTakeover(RoleRecord previous, RoleRecord next) {
    return previous.hasTransition(Transition.Kind.FAILOVER)
        && !previous.getOwner().equals(next.getOwner());
  }

  public SimulatedBackupLocations getBackupLocations() {
    return backupLocations;
  }

  public SimulatedRoleStore getRoleStore() {
    return roleStore;
  }

  public DurableLogs getLogs() {
    return logs;
  }

  /** Returns the true role record, which no server may have seen yet. */
  public RoleRecord getRoles() {
    return roles;
  }

  /** Returns the cluster that is Offline beside an Active, or null. */
  public @Nullable String findOfflineCluster() {
    String peer = roles.getPeer(roles.getOwner());
    return peer != null && roles.getRole(peer) == Role.OFFLINE ? peer : null;
  }

  /** Returns whether a forced failover or another loss has begun in {@code epoch} or later. */
  public boolean hasFailoverSince(long epoch) {
    return (roles.abandonment() != null && roles.abandonment().epoch() >= epoch)
        || roles.lossEpochs().stream().anyMatch(lossEpoch -> lossEpoch > epoch);
  }

  /** Returns whether a report covers {@code receipt}, or a running failover may come to. */
  public boolean mayBeLost(Receipt receipt) {
    return hasFailoverSince(receipt.epoch())
        && (roles.hasTransition(Transition.Kind.FAILOVER)
            || getLossReports().stream().anyMatch(report -> report.isLost(receipt))
            || isReplacedByRevivedEntry(receipt));
  }

  /** {@link UnverifiedTails} moves a cut over revived entries, which displace committed ones. */
  private boolean isReplacedByRevivedEntry(Receipt receipt) {
    return getLogs()
            .streamRevivals(receipt.partition())
            .anyMatch(revival -> revival.sharedPosition() < receipt.position())
        && lossReports.keySet().stream()
            .anyMatch(epoch -> getStoredLossReport(epoch).isLost(receipt));
  }

  /** Returns an upper bound of every position of {@code partition} that is committed by now. */
  public long getMaxPosition(int partition) {
    return getClusters().stream()
        .mapToLong(cluster -> logs.getLastPosition(getGroup(cluster, partition)))
        .max()
        .orElseThrow();
  }

  /** Returns the loss reports in the order of their epochs. See {@link UnverifiedTails}. */
  public List<LossReport> getLossReports() {
    return List.copyOf(lossReports.values());
  }

  /** Returns the report of {@code epoch} as clients get it. */
  public LossReport getStoredLossReport(long epoch) {
    return Json.decode(
        roleStore.getDocument(Documents.getLossPath(epoch)).data(), LossReport.class);
  }

  public boolean isDropped(int tableId) {
    return droppedTableIds.contains(tableId);
  }

  /** Records that several disks have gone back, so that no replica may have the last writes. */
  public void recordRestoredMajority(Restore restore) {
    restores.add(restore);
  }

  /** Returns the arguments of {@link #recordRestoredMajority} for {@code cluster}. */
  public Stream<Restore> streamRestores(String cluster) {
    return restores.stream().filter(restore -> restore.cluster().equals(cluster));
  }

  /** Returns whether any stage of any recovery so far meets {@code condition}. */
  public boolean hasRecovery(Predicate<PartitionRecovery> condition) {
    return recoveries.stream()
        .flatMap(version -> version.partitions().stream())
        .anyMatch(condition);
  }

  /** Returns whether the Active has had to recover {@code partition} in {@code epoch} or later. */
  public boolean hasOwnerRecoverySince(long epoch, int partition) {
    return hasRecovery(recovery ->
        recovery.owner() && recovery.epoch() >= epoch && recovery.partition() == partition);
  }

  public Topology getTopology() {
    return topology;
  }

  public DurableLogs.Group getGroup(String cluster, int partition) {
    return new DurableLogs.Group(cluster, topology.getGeneration(cluster), partition);
  }

  public int getPartitionCount() {
    return topology.partitionCount();
  }

  public List<String> getClusters() {
    return List.copyOf(topology.placement().keySet());
  }

  /** Returns the servers that the topology lists. */
  public List<SimulatedServer> getServers() {
    return serversByMachine.values().stream().filter(server -> !server.isRemoved()).toList();
  }

  public List<SimulatedServer> getServers(String cluster) {
    return getServers().stream()
        .filter(server -> server.getInfo().cluster().equals(cluster))
        .toList();
  }

  public @Nullable SimulatedServer findServer(Machine machine) {
    return serversByMachine.getOrDefault(machine, duplicatesByMachine.get(machine));
  }

  /**
   * Starts a process with the name of {@code original} on a new machine, whose disk has {@code
   * image}.
   */
  public SimulatedServer startDuplicate(SimulatedServer original, DiskImage image) {
    ServerInfo info = original.getInfo();
    Machine machine =
        network.addMachine(
            info.name() + "-duplicate-" + (duplicatesByMachine.size() + 1), info.cluster());
    var duplicate =
        new SimulatedServer(this, info, machine, new SimulatedDisk(network.getEvents()), settings);
    duplicate.getDisk().restoreImage(image);
    duplicatesByMachine.put(machine, duplicate);
    duplicate.start();
    return duplicate;
  }

  boolean isDuplicate(SimulatedServer server) {
    return duplicatesByMachine.containsKey(server.getMachine());
  }

  /** Gives the name of {@code server} the address of its machine, unless it has been removed. */
  public void moveAddress(SimulatedServer server) {
    ServerInfo info = server.getInfo();
    if (topology.findServer(info.name()) != null) {
      Topology next =
          ServerChanges.setAddress(
              topology,
              new AdminRequest.SetServerAddress(
                  info.name(),
                  server.getMachine().getAddress(),
                  info.httpUrl(),
                  info.cqlAddress()));
      if (!next.equals(topology)) {
        roleStore.applyTransaction(
            List.of(Documents.put(Documents.TOPOLOGY, topology.version(), next)));
      }
    }
  }

  /**
   * Returns the servers on which {@code partition} is placed in {@code cluster}, preferred leader
   * first.
   */
  public List<SimulatedServer> getReplicas(String cluster, int partition) {
    return topology.getReplicas(cluster, partition).stream()
        .map(id -> serversById.get(id - 1))
        .toList();
  }

  /**
   * Returns whether a server of {@code cluster} has exceeded its log budget, or has skipped entries
   * by a snapshot.
   */
  public boolean hasDiscardedEntries(String cluster) {
    return serversByMachine.values().stream()
        .anyMatch(server ->
            server.getInfo().cluster().equals(cluster) && server.getDisk().hasDiscardedEntries());
  }

  /** Returns the log of each running replica of {@code partition} in {@code cluster}. */
  public Stream<AppliedLog> streamAppliedLogs(String cluster, int partition) {
    return getServers(cluster).stream()
        .map(SimulatedServer::findNode)
        .filter(Objects::nonNull)
        .map(node -> node.findLog(partition))
        .filter(Objects::nonNull);
  }

  /** Returns the machines whose wall clocks the agreed time follows. */
  public Stream<Machine> streamClocks() {
    return Stream.concat(serversByMachine.keySet().stream(), Stream.of(roleStore.getMachine()));
  }

  public List<String> getSeeds() {
    return getServers().stream().map(server -> server.getInfo().address()).toList();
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

  /** Returns a started router of an application's client on {@code process}. */
  public Router startClientRouter(SimulatedProcess process, PathChoice pathChoice) {
    var router = new Router(getSeeds(), process, process);
    router.setPathChoice(pathChoice);
    router.start();
    return router;
  }
}
