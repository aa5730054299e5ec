package io.batondb.server.rolestore;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.recovery.RoleStoreCopy;
import io.batondb.core.control.recovery.RoleStoreRestore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Changes the role store without a server. Each call blocks, and retries until the ensemble has a
 * quorum.
 */
public final class RoleStoreAdmin implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final RoleStoreAccess access;
  private final Duration timeout;
  private final NettyRuntime runtime;
  private final ZooKeeperRoleStore store;

  private RoleStoreAdmin(PairConfig config, boolean insecure, Duration timeout) {
    access = config.roleStore();
    this.timeout = timeout;
    var login =
        new RoleStoreLogin(
            TransportSecurity.create(config.tlsDirectory(), insecure), config.name());
    runtime = NettyRuntime.create("role-store-admin", MessageCodec.CLIENT, 0, Map.of());
    try {
      store = ZooKeeperRoleStore.open(access, config.addressMap(), login, runtime.getScheduler());
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /**
   * Starts to connect to the role store of {@code config}. {@code timeout} limits each later call.
   *
   * @param insecure whether plaintext may leave loopback
   */
  public static RoleStoreAdmin connect(PairConfig config, boolean insecure, Duration timeout) {
    return new RoleStoreAdmin(config, insecure, timeout);
  }

  /**
   * Creates the pair, or the single cluster, that {@code config} describes.
   *
   * @return the new pairId
   * @throws BatonException CONFLICT if the root path already holds a pair; OUTCOME_UNKNOWN after
   *     the timeout
   */
  public String createPair(PairConfig config, int partitionCount) {
    String pairId = UUID.randomUUID().toString();
    createDocuments(
        "a pair",
        Documents.createPair(
            pairId, config.name(), config.active(), config.createServerInfos(), partitionCount));
    return pairId;
  }

  /**
   * Gives the new cluster {@code sourcePairId} its first link. Repeating the call has no effect.
   *
   * @throws BatonException CONFLICT if its links have been changed; OUTCOME_UNKNOWN after the
   *     timeout
   */
  public void createFirstLink(String sourcePairId, InboundLink link) {
    createDocuments(
        "other links than name=" + link.name(),
        List.of(Documents.createFirstLink(sourcePairId, link)));
  }

  private void createDocuments(String description, List<RoleStore.Operation> operations) {
    boolean isCreated = awaitResult(created -> attemptCreation(operations, created));
    if (!isCreated) {
      throw BatonException.conflict("rootPath=%s already holds %s", access.rootPath(), description);
    }
  }

  /**
   * Applies {@code change} to the topology, and returns the result. It may be applied again to its
   * own result, which it must then return unchanged.
   */
  public Topology changeTopology(UnaryOperator<Topology> change) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      RoleStore.Document document = awaitResult(result -> attemptRead(Documents.TOPOLOGY, result));
      if (document.version() == 0) {
        throw new BatonException(
            ErrorCode.NOT_FOUND, "rootPath=" + access.rootPath() + " holds no pair");
      }
      Topology stored = Json.decode(document.data(), Topology.class);
      Topology next = change.apply(stored);
      RoleStore.Operation operation =
          next.equals(stored)
              ? new RoleStore.Check(Documents.TOPOLOGY, document.version())
              : Documents.put(Documents.TOPOLOGY, document.version(), next);
      RoleStore.Outcome outcome =
          awaitResult(result -> store.commit(List.of(operation), result::complete));
      if (outcome == RoleStore.Outcome.COMMITTED) {
        return next;
      }
    }
    throw createTimeoutException();
  }

  public boolean hasRoleRecord() {
    RoleStore.Document document = awaitResult(result -> attemptRead(Documents.ROLES, result));
    return RoleStoreRestore.isComplete(document);
  }

  /**
   * Writes {@code copy} to a store without a role record.
   *
   * @throws BatonException OUTCOME_UNKNOWN if the store does not answer; a repetition continues
   */
  public void restoreCopy(RoleStoreCopy copy) {
    boolean restored = awaitResult(result -> RoleStoreRestore.run(store, copy, result::complete));
    if (!restored) {
      throw createTimeoutException();
    }
  }

  private void attemptRead(String path, CompletableFuture<RoleStore.Document> result) {
    store.read(
        path,
        document -> {
          if (document != null) {
            result.complete(document);
          } else if (!result.isDone()) {
            runtime.getScheduler().schedule(RETRY_DELAY, () -> attemptRead(path, result));
          }
        });
  }

  /** Runs {@code attempt} on the store's thread, and waits until it completes its argument. */
  private <T> T awaitResult(Consumer<CompletableFuture<T>> attempt) {
    var future = new CompletableFuture<T>();
    runtime.getScheduler().execute(() -> attempt.accept(future));
    T result = future.completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    if (result == null) {
      throw createTimeoutException();
    }
    return result;
  }

  private BatonException createTimeoutException() {
    return new BatonException(
        ErrorCode.OUTCOME_UNKNOWN,
        "no quorum of the role store answered at members=%s within timeout=%s"
            .formatted(access.members(), timeout));
  }

  private void attemptCreation(
      List<RoleStore.Operation> operations, CompletableFuture<Boolean> created) {
    if (created.isDone()) {
      return;
    }
    Runnable retry =
        () ->
            runtime
                .getScheduler()
                .schedule(RETRY_DELAY, () -> attemptCreation(operations, created));
    var first = (RoleStore.Put) operations.getFirst();
    store.commit(
        operations,
        outcome -> {
          switch (outcome) {
            case COMMITTED -> created.complete(true);
            case UNKNOWN -> retry.run();
            // The conflict may be with an earlier attempt whose reply was lost.
            case CONFLICT ->
                store.read(
                    first.path(),
                    document -> {
                      if (document == null) {
                        retry.run();
                      } else {
                        created.complete(Arrays.equals(document.data(), first.data()));
                      }
                    });
          }
        });
  }

  @Override
  public void close() {
    runtime.getScheduler().execute(store::close);
    runtime.close();
  }
}
