package io.batondb.server;

import io.batondb.client.ClientCore;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import io.batondb.server.rolestore.TestEnsemble;
import io.batondb.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Servers and a one-member role store in this process, on real sockets and disks, with a client.
 */
public final class TestPair implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int PARTITION_COUNT = 4;

  private final Path directory;
  private final TestEnsemble ensemble;
  private final PairConfig config;
  private final Map<String, BatonServer> running = new TreeMap<>();
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final NettyRuntime runtime =
      NettyRuntime.create("test-client", MessageCodec.CLIENT, 0, Map.of());
  private final Router router;
  private final ClientCore client;

  /** Starts servers named {@code cluster-number}. The first one's cluster is the Active. */
  public TestPair(Path directory, String... serverNames) {
    this.directory = directory;
    ensemble = new TestEnsemble(directory, 1);
    List<PairConfig.Server> servers =
        Stream.of(serverNames)
            .map(name ->
                new PairConfig.Server(
                    name,
                    name.substring(0, name.indexOf('-')),
                    null,
                    TestAddresses.allocateAddress(),
                    TestAddresses.allocateAddress()))
            .toList();
    config =
        new PairConfig(
            "test", servers.getFirst().cluster(), null, ensemble.getAccess(1), servers, Map.of());
    Stream.of(serverNames).forEach(this::startServer);
    createPair(config.roleStore().rootPath());
    router =
        new Router(
            servers.stream().map(PairConfig.Server::address).toList(),
            runtime.getScheduler(),
            runtime.getTransport());
    client = new ClientCore(router, TIMEOUT);
    runtime.setFatalHandler(fatalErrors::add);
    runtime.getScheduler().execute(router::start);
  }

  RoleStoreAccess createPair(String rootPath) {
    var access = new RoleStoreAccess(config.roleStore().members(), List.of(), rootPath);
    var relocated =
        new PairConfig(config.name(), config.active(), null, access, config.servers(), Map.of());
    try (var admin = RoleStoreAdmin.connect(relocated, false, TIMEOUT)) {
      admin.createPair(config, PARTITION_COUNT);
    }
    return access;
  }

  ServerConfig getServerConfig(String name) {
    PairConfig.Server server =
        config.servers().stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    return new ServerConfig(
        name,
        server.address(),
        server.httpAddress(),
        directory.resolve(name),
        config.roleStore(),
        Map.of(),
        1);
  }

  void startServer(String name) {
    startServer(getServerConfig(name));
  }

  void startServer(ServerConfig server) {
    running.put(server.name(), BatonServer.start(server, false, fatalErrors::add));
  }

  void stopServer(String name) {
    running.remove(name).close();
  }

  BlockingQueue<Throwable> getFatalErrors() {
    return fatalErrors;
  }

  /** Returns the router of the client, for use inside {@link #callClient}. */
  public Router getRouter() {
    return router;
  }

  public <T> T callClient(Function<ClientCore, CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(client), runtime.getScheduler())
        .join()
        .join();
  }

  RoleChange switchOver(String target, long expectedEpoch) {
    var switchover =
        Transition.forSwitchover(
            "from-" + expectedEpoch,
            target,
            TIMEOUT.toMillis(),
            TIMEOUT.toMillis(),
            false,
            "test",
            System.currentTimeMillis());
    RoleChange result = requestResult(new AdminRequest.StartTransition(switchover, expectedEpoch));
    while (result == null) {
      result = requestResult(new AdminRequest.AwaitTransition(switchover.id()));
    }
    return result;
  }

  private RoleChange requestResult(AdminRequest request) {
    var response = new CompletableFuture<AdminRequest.TransitionResponse>();
    runtime
        .getScheduler()
        .execute(() ->
            router.call(
                Destination.ANY_SERVER,
                request,
                AdminRequest.TransitionResponse.class,
                router.computeDeadline(TIMEOUT),
                response::complete,
                response::completeExceptionally));
    return response.join().result();
  }

  @Override
  public void close() {
    runtime.close();
    running.values().parallelStream().forEach(BatonServer::close);
    ensemble.close();
  }

  /** Returns a running server. */
  BatonServer getServer(String name) {
    return running.get(name);
  }
}
