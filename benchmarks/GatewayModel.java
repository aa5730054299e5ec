import io.batondb.client.BatonClient;
import io.batondb.core.node.Gateway;
import io.batondb.core.node.GatewaySettings;
import io.batondb.producer.PacedConnection;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.*;
import io.batondb.protocol.message.*;
import io.batondb.protocol.runtime.*;
import io.batondb.protocol.schema.*;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.lang.management.ManagementFactory;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

static final int SERVER_COUNT = 40;
static final int PARTITION_COUNT = 1024;
static final int CLIENT_COUNT = 100;
static final int CLIENT_THREAD_COUNT = 3;
static final int WRITES_PER_SECOND = 16_500;
static final int WARMUP_ROUND_COUNT = 8;
static final Duration COMMIT_TIME = Duration.ofMillis(20);
static final Duration RESPONSE_INTERVAL = Duration.ofMillis(9);
static final Duration PAUSE = Duration.ofMillis(200);
static final Duration PREPARATION = Duration.ofMillis(150);
static final List<String> CLUSTERS = List.of("east", "west");
static final Catalog CATALOG = new Catalog("pair", 1, 2, List.of(new Table(1, "scans",
    new TableSchema(List.of(new Column("parcel", ColumnType.TEXT), new Column("note", ColumnType.TEXT)), "parcel", List.of()))));

final List<Leader> leaders = new ArrayList<>();
final Recorder latencyMicros = new Recorder(3);
NettyRuntime leaderRuntime;
Topology topology;
RoleRecord roles = createRoles(1, 1, Role.ACTIVE, Role.STANDBY, false);

/**
 * One real gateway with its full-size share of real clients, and 80 leaders that only delay their answers. Nothing is distant, so a
 * write's least wait in a switchover is PAUSE + COMMIT_TIME. Arguments: tlsDirectory switchoverCount. See journal/way-back.md.
 */
void main(String[] arguments) throws Exception {
  TransportSecurity security = TransportSecurity.create(Path.of(arguments[0]), false);
  Function<String, NettyRuntime> createRuntime = name -> NettyRuntime.create(name, MessageCodec.CLIENT, 0, Map.of(), security);
  leaderRuntime = createRuntime.apply("leaders");
  startLeaders();
  NettyRuntime gatewayRuntime = createRuntime.apply("gateway");
  var gateway = new Gateway("east-1", GatewaySettings.forHeap(8L << 30), gatewayRuntime.getScheduler(), gatewayRuntime.getTransport());
  gatewayRuntime.setGateway(gatewayRuntime, gateway);
  String address = gatewayRuntime.listenOnLoopback(gateway);
  gatewayRuntime.getScheduler().execute(() -> gateway.setServerView(new PairView(roles, topology, CATALOG)));
  Thread.sleep(3000);
  for (int index = 0; index < CLIENT_THREAD_COUNT; index++) {
    startClients(createRuntime.apply("clients"), address, index);
  }

  var rows = new ArrayList<double[]>();
  for (int round = -WARMUP_ROUND_COUNT; round < Integer.parseInt(arguments[1]); round++) {
    Thread.sleep(500);
    latencyMicros.reset();
    long gatewayNanos = measureCpuNanos("gateway");
    long clientNanos = measureCpuNanos("clients");
    Thread.sleep(1000);
    Histogram steady = latencyMicros.getIntervalHistogram();
    double requestCount = steady.getTotalCount();
    gatewayNanos = measureCpuNanos("gateway") - gatewayNanos;
    clientNanos = measureCpuNanos("clients") - clientNanos;
    leaderRuntime.getScheduler().execute(this::announceFence);
    Thread.sleep(PREPARATION);
    leaderRuntime.getScheduler().execute(this::switchOver);
    Thread.sleep(PAUSE.plusMillis(300));
    double excessMillis = latencyMicros.getIntervalHistogram().getMaxValue() / 1e3 - PAUSE.plus(COMMIT_TIME).toMillis();
    if (round >= 0) {
      rows.add(new double[] {excessMillis, steady.getValueAtPercentile(50) / 1e3 - COMMIT_TIME.toMillis(),
          gatewayNanos / requestCount / 1e3, clientNanos / requestCount / 1e3});
    }
  }
  List<String> names = List.of("longest wait above its floor, ms", "p50 above its floor, ms", "gateway us/write", "clients us/write");
  for (int index = 0; index < names.size(); index++) {
    int column = index;
    double[] values = rows.stream().mapToDouble(row -> row[column]).sorted().toArray();
    IO.println("%s: median %.1f, range %.1f to %.1f".formatted(names.get(index), values[values.length / 2], values[0], values[values.length - 1]));
  }
}

static long measureCpuNanos(String threadName) {
  return Thread.getAllStackTraces().keySet().stream().filter(thread -> thread.getName().startsWith(threadName))
      .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())).sum();
}

static RoleRecord createRoles(long version, long epoch, Role ownerRole, Role peerRole, boolean switching) {
  String owner = CLUSTERS.get((int) (epoch - 1) % 2);
  String peer = CLUSTERS.get((int) epoch % 2);
  Transition transition = switching ? Transition.forSwitchover("to-" + version, peer, 10_000, 60_000, false, "model", 0) : null;
  return new RoleRecord("pair", "pair", version, epoch, new TreeMap<>(Map.of(owner, ownerRole, peer, peerRole)), transition);
}

void startLeaders() {
  var servers = new ArrayList<ServerInfo>();
  var placement = new TreeMap<String, List<List<Integer>>>();
  for (String cluster : CLUSTERS) {
    int firstId = servers.size() + 1;
    for (int index = 0; index < SERVER_COUNT; index++) {
      var leader = new Leader(firstId + index, cluster);
      leaders.add(leader);
      servers.add(new ServerInfo(leader.id, cluster + "-" + (index + 1), cluster, "zone", leaderRuntime.listenOnLoopback(leader), ""));
    }
    placement.put(cluster, IntStream.range(0, PARTITION_COUNT).mapToObj(partition -> List.of(firstId + partition % SERVER_COUNT)).toList());
  }
  topology = new Topology("pair", 1, PARTITION_COUNT, servers, placement);
}

void announceFence() {
  publishRoles(createRoles(roles.version() + 1, roles.epoch(), Role.ACTIVE, Role.STANDBY, true));
  leaders.forEach(leader -> leader.session.send(new FenceNotice()));
}

void switchOver() {
  publishRoles(createRoles(roles.version() + 1, roles.epoch(), Role.ACTIVE_TO_STANDBY, Role.STANDBY_TO_ACTIVE, true));
  leaderRuntime.getScheduler().schedule(PAUSE, () -> publishRoles(createRoles(roles.version() + 1, roles.epoch() + 1, Role.ACTIVE, Role.STANDBY, false)));
}

void publishRoles(RoleRecord next) {
  roles = next;
  leaders.forEach(Leader::followRoles);
}

/** Every server of east leads to the one gateway, and those of west never answer. */
void startClients(NettyRuntime runtime, String gatewayAddress, int threadIndex) throws IOException {
  var silentPort = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
  Set<String> westAddresses = topology.getServers("west").stream().map(ServerInfo::address).collect(Collectors.toSet());
  Transport transport = (address, _, listener) -> runtime.getTransport()
      .connect(westAddresses.contains(address) ? "127.0.0.1:" + silentPort.getLocalPort() : gatewayAddress, Lane.GATEWAY, listener);
  List<BatonClient> clients = IntStream.range(0, CLIENT_COUNT).filter(index -> index % CLIENT_THREAD_COUNT == threadIndex)
      .mapToObj(_ -> BatonClient.builder().seeds(gatewayAddress).runtime(runtime, transport).build()).toList();
  clients.forEach(client -> client.put("scans", Map.of("parcel", "first")));
  runtime.getScheduler().execute(new Generator(runtime.getScheduler(), clients));
}

/** An open loop, which times each write from the instant at which it was due. */
final class Generator implements Runnable {
  static final String NOTE = "x".repeat(120);
  final Scheduler scheduler;
  final List<BatonClient> clients;
  final SplittableRandom random = new SplittableRandom();
  long dueNanos = System.nanoTime();

  Generator(Scheduler scheduler, List<BatonClient> clients) {
    this.scheduler = scheduler;
    this.clients = clients;
  }

  @Override
  public void run() {
    for (long nowNanos = System.nanoTime(); dueNanos <= nowNanos; dueNanos += 1_000_000_000L * CLIENT_THREAD_COUNT / WRITES_PER_SECOND) {
      long startNanos = dueNanos;
      clients.get(random.nextInt(clients.size())).putAsync("scans", Map.of("parcel", "parcel-" + random.nextLong(), "note", NOTE))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              failure.printStackTrace();
              System.exit(1);
            }
            latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
          });
    }
    scheduler.schedule(Duration.ofNanos(250_000), this);
  }
}

/** Answers a write after COMMIT_TIME, or that long after the promotion that it has waited for. */
final class Leader implements ConnectionListener {
  final int id;
  final String cluster;
  final List<Envelope> heldWrites = new ArrayList<>();
  PacedConnection session;

  Leader(int id, String cluster) {
    this.id = id;
    this.cluster = cluster;
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    switch (message) {
      case ForwardingNotice _ -> session = new PacedConnection(connection, leaderRuntime.getScheduler(), RESPONSE_INTERVAL::toNanos);
      case Subscribe _ -> List.of(topology, CATALOG, roles, new LeaderUpdate(id, IntStream.range(0, PARTITION_COUNT)
          .filter(partition -> topology.getReplicas(cluster, partition).contains(id))
          .mapToObj(partition -> new LeaderUpdate.Leadership(partition, 1)).toList())).forEach(connection::send);
      case Envelope(long requestId, Ping ping) -> session.send(new Envelope(requestId, ping));
      case Envelope(long requestId, LeaseRequest _) -> session.send(new Envelope(requestId, new LeaseRequest.Response(4_000_000_000L, 1)));
      case Envelope(_, WriteRequest write) when write.epoch() > roles.epoch() -> heldWrites.add((Envelope) message);
      case Envelope(_, WriteRequest _) when roles.getRole(cluster) == Role.ACTIVE -> commitWrites(List.of((Envelope) message));
      case Envelope(long requestId, _) -> session.send(new Envelope(requestId, new Failure(ErrorCode.NOT_ACTIVE, "fenced")));
      default -> throw new IllegalArgumentException("unexpected message=" + message);
    }
  }

  void followRoles() {
    session.send(roles);
    session.expediteFlush();
    if (roles.getRole(cluster) == Role.ACTIVE && roles.transition() == null) {
      commitWrites(List.copyOf(heldWrites));
      heldWrites.clear();
    }
  }

  void commitWrites(List<Envelope> requests) {
    leaderRuntime.getScheduler().schedule(COMMIT_TIME, () -> {
      for (Envelope request : requests) {
        var write = (WriteRequest) request.body();
        session.send(new Envelope(request.requestId(), new WriteResponse(new Receipt(write.epoch(), write.partition(), 1, 1), false)));
      }
    });
  }

  @Override
  public void onClose(Connection connection) {}
}
