package io.batondb.server.rolestore;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.RoleStoreContact;
import io.batondb.protocol.Address;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.StallDetector;
import io.batondb.server.config.RoleStoreAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link RoleStore} on a ZooKeeper ensemble. It is confined to the owner thread.
 *
 * <p>One session serves all requests. Without one, the members are dialed in order of preference,
 * staggered, and the first to answer is used. While that is not a preferred member, those keep
 * being dialed, and so are all others while it does not respond. A request is sent at most once.
 * After every change of session, the watched documents are delivered again, in the order in which
 * the watches were added.
 */
public final class ZooKeeperRoleStore implements RoleStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperRoleStore.class);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** Counted in ticks, so that a pause of this process is not mistaken for silence. */
  private static final int REQUEST_TIMEOUT_TICKS = 24;

  /** Below the timeout of a request, which may also pass in the queue of a working session. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(5_500);

  /**
   * After this long without a response, other members are dialed, so that a lease is renewed in
   * time.
   */
  private static final int UNRESPONSIVE_TICKS = 4;

  private static final int OUTAGE_WARNING_TICKS = 40;
  private static final int MAX_REQUEST_COUNT = 10_000;

  private record Watch(String path, Consumer<Document> listener) {
    boolean covers(String documentPath) {
      return documentPath.equals(path) || documentPath.startsWith(path + "/");
    }
  }

  private final class Request<T> {
    private final BiConsumer<MemberSession, Consumer<T>> sender;
    private final Consumer<T> callback;
    private final T failureResult;
    private final long deadlineTick = tickCount + REQUEST_TIMEOUT_TICKS;

    Request(BiConsumer<MemberSession, Consumer<T>> sender, Consumer<T> callback, T failureResult) {
      this.sender = sender;
      this.callback = callback;
      this.failureResult = failureResult;
    }

    void send(MemberSession session) {
      sender.accept(
          session,
          result -> {
            if (requests.remove(this)) {
              callback.accept(result);
            }
          });
    }

    void fail() {
      requests.remove(this);
      scheduler.execute(() -> callback.accept(failureResult));
    }
  }

  private final Scheduler scheduler;
  private final DocumentNodes nodes;
  private final StallDetector stallDetector;
  private final Map<String, String> addressMap;
  private final List<String> members;
  private final List<String> preferredMembers;
  private final List<MemberProbe> probes;
  private final Map<String, MemberSession> candidates = new HashMap<>();
  private final List<Watch> watches = new ArrayList<>();
  private final UnknownFields unknownFields = new UnknownFields();
  private final Set<String> finalPaths = new HashSet<>();

  /** All were sent on {@link #active} if there is one, and none was sent otherwise. */
  private final LinkedHashSet<Request<?>> requests = new LinkedHashSet<>();

  private @Nullable MemberSession active;
  private boolean listed;
  private long tickCount;
  private long outageStartTick;
  private long responsiveTick;
  private long responseCount;
  private boolean closed;

  /**
   * Starts to connect. May be called on any thread.
   *
   * @param access its near members are preferred, or else its first member
   */
  public static ZooKeeperRoleStore open(
      RoleStoreAccess access,
      Map<String, String> addressMap,
      RoleStoreLogin login,
      Scheduler scheduler) {
    access
        .members()
        .forEach(member ->
            login
                .security()
                .requireAllowed("roleStore.members", Address.translate(member, addressMap)));
    var store = new ZooKeeperRoleStore(access, addressMap, login, scheduler);
    scheduler.execute(store::tick);
    return store;
  }

  private ZooKeeperRoleStore(
      RoleStoreAccess access,
      Map<String, String> addressMap,
      RoleStoreLogin login,
      Scheduler scheduler) {
    this.scheduler = scheduler;
    this.addressMap = addressMap;
    stallDetector = new StallDetector(scheduler, STALL_TIMEOUT);
    nodes = new DocumentNodes(access.rootPath(), login);
    preferredMembers =
        access.nearMembers().isEmpty() ? access.members().subList(0, 1) : access.nearMembers();
    members =
        Stream.concat(preferredMembers.stream(), access.members().stream()).distinct().toList();
    probes =
        members.stream()
            .map(member ->
                new MemberProbe(
                    member,
                    access.nearMembers().contains(member),
                    listener -> openSession(member, listener)))
            .toList();
  }

  @Override
  public void watch(String path, Consumer<Document> listener) {
    if (!FilteringWatchManager.isWatchable(path)) {
      throw new IllegalArgumentException("the members send no notifications for path=" + path);
    }
    Consumer<Document> recorder = unknownFields::recordDocument;
    var watch = new Watch(path, recorder.andThen(listener));
    watches.add(watch);
    MemberSession session = active;
    if (session != null && listed) {
      session.listDocuments(paths -> readWatchedDocuments(session, watch, paths));
    }
  }

  @Override
  public void markFinal(String path) {
    finalPaths.add(path);
  }

  @Override
  public void read(String path, Consumer<@Nullable Document> onRead) {
    submitRequest(
        new Request<Optional<Document>>(
            (session, onResult) ->
                session.readDocument(path, document -> onResult.accept(Optional.of(document))),
            document -> {
              document.ifPresent(unknownFields::recordDocument);
              onRead.accept(document.orElse(null));
            },
            Optional.empty()));
  }

  @Override
  public void commit(List<Operation> operations, Consumer<Outcome> onOutcome) {
    if (operations.isEmpty()) {
      throw new IllegalArgumentException("operations must not be empty");
    }
    List<Operation> copy =
        DocumentCompression.compressIfNeeded(
            operations.stream().map(unknownFields::addFields).toList());
    long byteCount = DocumentCompression.countBytes(copy);
    if (byteCount > DocumentCompression.MAX_TRANSACTION_BYTES) {
      LOGGER.error(
          "a transaction has byteCount={} after compression, above the role store's limit={}",
          byteCount,
          DocumentCompression.MAX_TRANSACTION_BYTES);
      scheduler.execute(() -> onOutcome.accept(Outcome.UNKNOWN));
      return;
    }
    submitRequest(
        new Request<>(
            (session, onResult) -> session.commit(copy, onResult), onOutcome, Outcome.UNKNOWN));
  }

  @Override
  public void readClock(Consumer<@Nullable Long> onTimeMillis) {
    submitRequest(
        new Request<Optional<Long>>(
            MemberSession::readClock,
            timeMillis -> onTimeMillis.accept(timeMillis.orElse(null)),
            Optional.empty()));
  }

  @Override
  public boolean isConnected() {
    return active != null;
  }

  @Override
  public List<RoleStoreContact> getMembers() {
    return probes.stream().map(MemberProbe::getMember).toList();
  }

  @Override
  public List<ResourceUsage> listResourceUsage() {
    var resources =
        new ArrayList<>(MemberUsage.selectFullest(probes.stream().map(MemberProbe::getUsage)));
    resources.add(new ResourceUsage("role_store_requests", requests.size(), MAX_REQUEST_COUNT));
    return resources;
  }

  /** Returns the member that serves the requests, or null. */
  public @Nullable String getConnectedMember() {
    return active == null ? null : active.getMember();
  }

  /** Ends the sessions and fails the pending requests. */
  @Override
  public void close() {
    closed = true;
    probes.forEach(MemberProbe::close);
    closeActiveSession();
    closeCandidates();
  }

  private void submitRequest(Request<?> request) {
    if (closed || requests.size() >= MAX_REQUEST_COUNT) {
      request.fail();
      return;
    }
    requests.add(request);
    if (active != null) {
      request.send(active);
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    scheduler.schedule(TICK_INTERVAL, this::tick);
    if (active == null || requests.isEmpty()) {
      stallDetector.restartTimeout();
    } else if (stallDetector.detectStall(active.getResponseCount())) {
      abandonSession(active, "it has stopped answering");
    }
    while (!requests.isEmpty() && requests.getFirst().deadlineTick <= tickCount) {
      requests.getFirst().fail();
    }
    if (active == null && tickCount - outageStartTick == OUTAGE_WARNING_TICKS) {
      LOGGER.warn("no quorum of the role store answers at members={}", members);
    }
    if (active == null || requests.isEmpty() || active.getResponseCount() != responseCount) {
      if (active != null && tickCount - responsiveTick >= UNRESPONSIVE_TICKS) {
        closeCandidates();
      }
      responsiveTick = tickCount;
      responseCount = active == null ? 0 : active.getResponseCount();
    }
    selectSession();
    probes.forEach(MemberProbe::tick);
    tickCount++;
  }

  /** A new session passes through the quorum, so it shows that only the active member is slow. */
  private void replaceUnresponsiveSession(MemberSession session) {
    for (String member : members) {
      if (!member.equals(session.getMember())) {
        MemberSession candidate = candidates.computeIfAbsent(member, this::openSession);
        if (candidate.isConnected()) {
          abandonSession(session, "member=" + member + " has responded sooner");
          activateSession(candidate);
          return;
        }
      }
    }
  }

  private void selectSession() {
    if (active != null
        && tickCount - responsiveTick >= UNRESPONSIVE_TICKS
        && active.getResponseCount() == responseCount) {
      replaceUnresponsiveSession(active);
      return;
    }
    if (active != null && preferredMembers.contains(active.getMember())) {
      return;
    }
    long dialCount =
        active == null
            ? Math.min(members.size(), tickCount - outageStartTick + 1)
            : preferredMembers.size();
    for (String member : members.subList(0, (int) dialCount)) {
      MemberSession candidate = candidates.computeIfAbsent(member, this::openSession);
      // Replacing a working session waits until no outcome would be lost.
      if (candidate.isConnected() && (active == null || requests.isEmpty())) {
        activateSession(candidate);
        return;
      }
    }
  }

  private MemberSession openSession(String member, MemberSession.Listener listener) {
    return new MemberSession(
        member, Address.translate(member, addressMap), nodes, scheduler, listener);
  }

  private MemberSession openSession(String member) {
    return openSession(
        member,
        new MemberSession.Listener() {
          @Override
          public void onConnected(MemberSession session) {
            selectSession();
          }

          @Override
          public void onLost(MemberSession session, String cause) {
            abandonSession(session, cause);
          }

          @Override
          public void onDocumentChanged(String path) {
            MemberSession session = active;
            finalPaths.remove(path);
            // A change that precedes the listing is covered by the reads that follow the listing.
            if (session != null && listed) {
              watches.stream()
                  .filter(watch -> watch.covers(path))
                  .forEach(watch -> session.readDocument(path, watch.listener()));
            }
          }
        });
  }

  private void activateSession(MemberSession session) {
    LOGGER.info("connected to the role store at member={}", session.getMember());
    if (active != null) {
      closeActiveSession();
    }
    candidates.remove(session.getMember());
    closeCandidates();
    active = session;
    listed = false;
    responsiveTick = tickCount;
    session.subscribe();
    requests.forEach(request -> request.send(session));
    session.listDocuments(paths -> {
      listed = true;
      finalPaths.retainAll(new HashSet<>(paths));
      List<String> changeablePaths =
          paths.stream().filter(path -> !finalPaths.contains(path)).toList();
      watches.forEach(watch -> readWatchedDocuments(session, watch, changeablePaths));
    });
  }

  private static void readWatchedDocuments(MemberSession session, Watch watch, List<String> paths) {
    Stream.concat(Stream.of(watch.path()), paths.stream().filter(watch::covers))
        .distinct()
        .forEach(path -> session.readDocument(path, watch.listener()));
  }

  private void abandonSession(MemberSession session, String cause) {
    if (session.equals(active)) {
      LOGGER.warn("lost the role store at member={}: {}", session.getMember(), cause);
      closeActiveSession();
      outageStartTick = tickCount;
    } else {
      candidates.remove(session.getMember());
      session.close();
    }
  }

  private void closeActiveSession() {
    if (active != null) {
      active.close();
      active = null;
    }
    List.copyOf(requests).forEach(Request::fail);
  }

  private void closeCandidates() {
    candidates.values().forEach(MemberSession::close);
    candidates.clear();
  }
}
