package io.batondb.core.node;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.control.disk.FirstRegistration;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.peer.PeerNetwork;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.control.port.Disk;
import io.batondb.core.message.ClockStamp;
import io.batondb.core.message.DefinitionState;
import io.batondb.core.message.DefinitionVersions;
import io.batondb.core.message.DiskSpace;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.TimeQuality;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.port.BackupStorage;
import io.batondb.core.port.CodecPool;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RowStoreMetrics;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Transport;
import io.batondb.raft.RecoveredLog;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The services of server 1 of an Active cluster east, whose peers and disks the test plays. */
public final class ServerFixture {
  public static final String EAST = "east";
  public static final String WEST = "west";
  public static final List<Integer> EAST_PEER_IDS = List.of(2, 3);
  public static final List<Integer> WEST_IDS = List.of(4, 5, 6);
  public static final List<Integer> PEER_IDS = List.of(2, 3, 4, 5, 6);

  public final ManualScheduler scheduler = new ManualScheduler();
  public final ManualRoleStore roleStore = new ManualRoleStore(scheduler);
  public final MetadataCache metadata = new MetadataCache();
  public final ControlContext context;
  public final ShardContext shardContext;

  /** The results of the disks' methods, by name. Any other method returns 0, false or null. */
  public final Map<String, Object> portResults =
      new HashMap<>(
          Map.of(
              "getRecoveredLog",
              RecoveredLog.EMPTY,
              "getUsableDiskBytes",
              1L << 40,
              "listTables",
              List.of()));

  private final long runId;

  public ServerFixture() {
    this(1);
  }

  public ServerFixture(int partitionCount) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 6).mapToObj(ServerFixture::createServer).toList();
    roleStore.commit(
        Documents.createPair("pair-id", "pair", EAST, servers, partitionCount), _ -> {});
    metadata.watch(roleStore);

    portResults.put("getMetrics", new RowStoreMetrics(0, 0, 0, 0, RowStoreMetrics.Disk.NONE));
    var environment =
        new NodeEnvironment(
            scheduler,
            createPort(Transport.class),
            createPort(ServerLog.class),
            createPort(RowStore.class),
            roleStore,
            createPort(Disk.class),
            new CodecPool() {
              @Override
              public <T> void submit(int byteCount, Supplier<T> work, Consumer<T> onResult) {
                scheduler.execute(() -> onResult.accept(work.get()));
              }
            },
            BackupStorage.NONE,
            () -> 0);
    ServerInfo self = servers.getFirst();
    ControlEnvironment controlEnvironment = environment.toControlEnvironment();
    DiskRegistration registration =
        FirstRegistration.create(self, metadata.getTopology(), controlEnvironment);
    runId = registration.getIdentity().runs().getLast().id();
    var peers =
        new PeerNetwork(
            self,
            registration.getIdentity(),
            controlEnvironment,
            metadata,
            _ -> {},
            _ -> {},
            new Node(self.name(), NodeSettings.DEFAULT, environment));
    context =
        ControlContext.create(
            self, NodeSettings.DEFAULT, controlEnvironment, metadata, peers, registration);
    shardContext = environment.createShardContext(context);
  }

  private static ServerInfo createServer(int id) {
    String name = "server-" + id;
    return new ServerInfo(
        id,
        name,
        WEST_IDS.contains(id) ? WEST : EAST,
        name,
        name + ".invalid:1",
        "http://" + name + ".invalid:2");
  }

  /** Returns a port that stores nothing, and completes each write at the next run of the tasks. */
  private <T> T createPort(Class<T> type) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && arguments[arguments.length - 1] instanceof Runnable onDurable) {
            scheduler.execute(onDurable);
          }
          Class<?> resultType =
              method.getReturnType() == void.class ? Object.class : method.getReturnType();
          return portResults.getOrDefault(
              method.getName(), Array.get(Array.newInstance(resultType, 1), 0));
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Delivers heartbeats with this server's versions and the true time, without delay. */
  public void receiveHeartbeats(List<Integer> serverIds) {
    receiveHeartbeats(
        serverIds, metadata.getRoles().version(), metadata.getDefinitionVersions(), createStamp());
  }

  public void receiveHeartbeats(
      List<Integer> serverIds,
      long roleVersion,
      DefinitionVersions versions,
      PeerMessage.Stamp echo) {
    long timeMicros = scheduler.getTrueMicros();
    var heartbeat =
        new PeerMessage.Heartbeat(
            roleVersion,
            metadata.getRoleChecksum(),
            metadata.getTopology().version(),
            new DefinitionState(versions, roleVersion),
            true,
            new PeerMessage.ControllerVote(1, true),
            true,
            DiskSpace.UNLIMITED,
            Long.MAX_VALUE,
            new BitSet(),
            0,
            PeerMessage.Stamp.NONE,
            echo,
            0,
            new ClockStamp(timeMicros, timeMicros, TimeQuality.CONFIRMED, 0, true));
    serverIds.forEach(
        id -> context.peers().onHeartbeat(id, heartbeat, context.clock().getWitnesses()));
  }

  /** Returns the stamp of a heartbeat that this server sends now. */
  public PeerMessage.Stamp createStamp() {
    return new PeerMessage.Stamp(runId, scheduler.getNanoTime());
  }

  /** Runs one tick of the lease, and delivers the role store's responses. */
  public void renewLease() {
    context.lease().renew();
    scheduler.runTasks();
  }

  /** Returns the successor of this server's role record. */
  public RoleRecord createRoles(long epoch, Role east, Role west, @Nullable Transition transition) {
    RoleRecord roles = metadata.getRoles();
    return new RoleRecord(
        roles.pairId(),
        roles.pairName(),
        roles.version() + 1,
        epoch,
        new TreeMap<>(Map.of(EAST, east, WEST, west)),
        transition,
        null,
        null,
        List.of(),
        roles.grantors(),
        0,
        0,
        false,
        List.of());
  }
}
