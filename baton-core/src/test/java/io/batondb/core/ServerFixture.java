package io.batondb.core;

import io.batondb.core.clock.AgreedClock;
import io.batondb.core.clock.ClockStamp;
import io.batondb.core.clock.TimeQuality;
import io.batondb.core.disk.DiskRegistration;
import io.batondb.core.disk.FirstRegistration;
import io.batondb.core.metadata.DefinitionVersions;
import io.batondb.core.metadata.Documents;
import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.peer.DefinitionExchange;
import io.batondb.core.peer.Lease;
import io.batondb.core.peer.MemoryLimits;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import io.batondb.core.peer.PeerNetwork;
import io.batondb.core.port.CodecPool;
import io.batondb.core.port.Disk;
import io.batondb.core.port.NodeEnvironment;
import io.batondb.core.port.RowStore;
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
  public final NodeContext context;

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
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, 6).mapToObj(ServerFixture::createServer).toList();
    roleStore.commit(Documents.createPair("pair-id", "pair", EAST, servers, 1), _ -> {});
    metadata.watch(roleStore);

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
            () -> 0);
    ServerInfo self = servers.getFirst();
    DiskRegistration registration =
        FirstRegistration.create(self, metadata.getTopology(), environment);
    runId = registration.getIdentity().runs().getLast().id();
    var peers =
        new PeerNetwork(self, registration.getIdentity(), environment, metadata, _ -> {}, _ -> {});
    context =
        new NodeContext(
            self,
            NodeSettings.DEFAULT,
            environment,
            metadata,
            peers,
            new Lease(EAST, environment, metadata, peers, registration),
            new AgreedClock(self, scheduler, roleStore, metadata),
            new MemoryLimits(NodeSettings.DEFAULT, environment.logStore()),
            registration.getIdentity().generation());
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
            metadata.getTopology().version(),
            new DefinitionExchange.State(versions, roleVersion),
            true,
            true,
            false,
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
        0);
  }
}
