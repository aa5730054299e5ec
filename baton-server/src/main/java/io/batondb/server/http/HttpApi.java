package io.batondb.server.http;

import io.batondb.client.ClientCore;
import io.batondb.core.common.ResourceUsage;
import io.batondb.core.control.status.WriteHealth;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.cql.server.CqlMetrics;
import io.batondb.producer.Router;
import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.ServerConfig;
import io.batondb.transport.BufferBudget;
import io.batondb.transport.DescriptorBudget;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import io.batondb.transport.security.RefusalLog;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's HTTP listener. It has a thread of its own and reaches its server through a socket, so
 * no HTTP request can delay or stop the owner thread.
 */
public final class HttpApi implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);
  private static final int MAX_CONNECTION_COUNT = 10_000;
  private static final int HEAP_BYTES_PER_INPUT_BYTE = 8;
  private static final int CORES_PER_PARSER_THREAD = 4;

  /**
   * The server's health checks and metrics, which run on {@code owner}. Those of its CQL port, if
   * it has one, run on any thread.
   */
  public record Health(
      Executor owner,
      Supplier<WriteHealth> getWriteHealth,
      BooleanSupplier isReady,
      Consumer<Consumer<Optional<NodeMetrics>>> collectMetrics,
      @Nullable Supplier<CompletableFuture<CqlMetrics>> collectCqlMetrics,
      Supplier<List<ResourceUsage>> listTransportUsage) {}

  private final NettyRuntime runtime;
  private final ExecutorService parserPool;
  private final Health health;
  private final ErrorRenderer errors = new ErrorRenderer(this::findView);
  private final Routes routes = new Routes(errors);
  private final HttpConnection.Services services;

  /**
   * Null until {@link #connectToCluster}. Like all mutable state, used only on the runtime's
   * thread.
   */
  private @Nullable Router router;

  private int connectionCount;

  private HttpApi(ServerConfig config, TransportSecurity security, Health health) {
    this.health = health;
    Address address = Address.parse("httpAddress", config.httpAddress());
    InetAddress resolved = address.resolve().getAddress();
    runtime =
        NettyRuntime.create("baton-http", MessageCodec.CLIENT, 0, config.addressMap(), security);
    parserPool =
        Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_PARSER_THREAD),
            new DefaultThreadFactory("baton-http-parser", true));
    services =
        new HttpConnection.Services(
            this::dispatchRequest,
            errors,
            new OriginPolicy(address.host(), resolved != null && resolved.isLoopbackAddress()),
            new AccessPolicy(
                security,
                Objects.requireNonNullElse(config.anonymousMonitoring(), false),
                this::validatePath),
            MemoryBudget.forHeap(Runtime.getRuntime().maxMemory()),
            new BufferBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_INPUT_BYTE));
    new MonitoringEndpoints(
            health, security, parserPool, runtime.getScheduler(), this::listResourceUsage)
        .addRoutes(routes);
  }

  private List<ResourceUsage> listResourceUsage() {
    var connections = new ResourceUsage("http_connections", connectionCount, MAX_CONNECTION_COUNT);
    return Stream.concat(
            Stream.of(services.budget().getUsage(), connections),
            health.listTransportUsage().get().stream())
        .toList();
  }

  /**
   * Listens on the {@code httpAddress} of {@code config}. Requests under /v1 get UNAVAILABLE until
   * {@link #connectToCluster}.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static HttpApi start(ServerConfig config, TransportSecurity security, Health health) {
    var api = new HttpApi(config, security, health);
    try {
      api.runtime.bind(
          config.httpAddress(),
          new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel socket) {
              api.acceptSocket(socket);
            }
          });
      return api;
    } catch (RuntimeException e) {
      api.close();
      throw e;
    }
  }

  /**
   * Starts to serve the cluster of {@code self}, which is this server in the topology. Later calls
   * follow a change of its address.
   */
  public void connectToCluster(ServerInfo self) {
    runtime
        .getScheduler()
        .execute(() -> {
          if (router == null) {
            router =
                new Router(
                    List.of(self.address()),
                    self.cluster(),
                    runtime.getScheduler(),
                    runtime.getTransport());
            addApiRoutes(
                new Gateway(
                    router, new ClientCore(router, Gateway.REQUEST_TIMEOUT), errors, parserPool),
                self.cluster());
            router.start();
          } else {
            router.setSeeds(List.of(self.address()));
          }
        });
  }

  private void addApiRoutes(Gateway gateway, String cluster) {
    new WriteEndpoints(gateway).addRoutes(routes);
    new ReadEndpoints(gateway).addRoutes(routes);
    new ChangeEndpoints(gateway).addRoutes(routes);
    new LoadEndpoints(gateway).addRoutes(routes);
    new TableEndpoints(gateway).addRoutes(routes);
    new StatusEndpoints(gateway, cluster, health).addRoutes(routes);
    new HistoryEndpoints(gateway.router()).addRoutes(routes);
  }

  /** Returns the routes, which exist after {@link #connectToCluster}. */
  List<Routes.Route> listRoutes() {
    return CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(routes).listRoutes(), runtime.getScheduler())
        .join();
  }

  private @Nullable PairView findView() {
    return router == null ? null : router.getView();
  }

  private CompletableFuture<Response> dispatchRequest(Request request) {
    requireRoutes(request.target());
    return routes.dispatchRequest(request);
  }

  private void validatePath(RequestTarget target) {
    requireRoutes(target);
    routes.validatePath(target);
  }

  private void requireRoutes(RequestTarget target) {
    if (router == null && target.segments().getFirst().equals("v1")) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "the server has not yet read its pair from the role store");
    }
  }

  private void acceptSocket(SocketChannel socket) {
    String refusal = DescriptorBudget.PROCESS.findClientRefusal();
    if (refusal != null) {
      RefusalLog.logRefusal("closing a new HTTP connection: " + refusal);
    }
    if (refusal != null || connectionCount >= MAX_CONNECTION_COUNT) {
      socket.close();
      return;
    }
    if (++connectionCount == MAX_CONNECTION_COUNT) {
      LOGGER.warn(
          "HTTP has reached its limit of {} connections, and closes further ones",
          MAX_CONNECTION_COUNT);
    }
    socket.closeFuture().addListener(_ -> connectionCount--);
    socket.config().setAllowHalfClosure(true);
    runtime.getSecurity().secureAccepted(socket, false);
    HttpConnection.addHandlers(socket.pipeline(), services);
  }

  /**
   * Answers the requests in progress as if their deadline had passed, and closes all connections.
   */
  @Override
  public void close() {
    runtime.getScheduler().execute(() -> Optional.ofNullable(router).ifPresent(Router::close));
    runtime.close();
    parserPool.shutdownNow();
  }
}
