package io.batondb.server.rolestore;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.server.Conditions;
import io.batondb.server.TestAddresses;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.rolestore.MemberFailureGuard.DiskInterceptor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An embedded ensemble whose members reach each other through proxies. Ids count from 1. */
public final class TestEnsemble implements AutoCloseable {
  private record Link(int from, int to, DroppingProxy proxy) {}

  /** One run of a member, which is closed once {@code stopRequest} is complete. */
  private record Run(
      RoleStoreMember member,
      CompletableFuture<Boolean> stopRequest,
      CompletableFuture<Void> stop) {}

  private final Map<Integer, RoleStoreConfig> configs = new TreeMap<>();
  private final Map<Integer, Run> running = new HashMap<>();
  private final Map<Integer, DiskInterceptor> interceptors = new ConcurrentHashMap<>();
  private final List<Link> links = new ArrayList<>();
  private final List<RuntimeException> unexpectedFailures = new CopyOnWriteArrayList<>();

  public TestEnsemble(Path directory, int memberCount) {
    List<RoleStoreConfig.Member> members =
        IntStream.rangeClosed(1, memberCount)
            .mapToObj(id ->
                new RoleStoreConfig.Member(
                    id,
                    TestAddresses.allocateAddress(),
                    TestAddresses.allocateAddress(),
                    TestAddresses.allocateAddress()))
            .toList();
    for (RoleStoreConfig.Member self : members) {
      var addressMap = new HashMap<String, String>();
      for (RoleStoreConfig.Member peer : members) {
        if (!peer.equals(self)) {
          for (String address : List.of(peer.quorumAddress(), peer.electionAddress())) {
            links.add(new Link(self.id(), peer.id(), new DroppingProxy(address)));
            addressMap.put(address, links.getLast().proxy().getAddress());
          }
        }
      }
      configs.put(
          self.id(),
          new RoleStoreConfig(
              self.id(), members, directory.resolve("member" + self.id()), addressMap));
      RoleStoreMember.initializeDirectory(getConfig(self.id()));
    }
    for (int id = memberCount; id > 0; id--) {
      startMember(id);
    }
  }

  RoleStoreConfig getConfig(int id) {
    return configs.get(id);
  }

  String getClientAddress(int id) {
    return getConfig(id).getSelf().clientAddress();
  }

  /** Returns the access through the members {@code ids}, in that order. */
  public RoleStoreAccess getAccess(int... ids) {
    return new RoleStoreAccess(
        Arrays.stream(ids).mapToObj(this::getClientAddress).toList(), List.of(), "/baton/test");
  }

  /**
   * A member that fails is closed in the background, instead of halting this process. Unless its
   * disk was intercepted, {@link #close} then fails.
   */
  void startMember(int id) {
    var stopRequest = new CompletableFuture<Boolean>();
    var guard =
        new MemberFailureGuard(
            RoleStoreMember.DISK_TIMEOUT,
            operation -> interceptors.getOrDefault(id, _ -> {}).interceptOperation(operation),
            failure -> {
              if (!interceptors.containsKey(id)) {
                unexpectedFailures.add(failure);
              }
              stopRequest.complete(true);
            });
    var member = RoleStoreMember.start(getConfig(id), false, guard);
    running.put(
        id,
        new Run(
            member,
            stopRequest,
            stopRequest.thenRunAsync(member::close, Thread.ofPlatform()::start)));
  }

  /** Applies until member {@code id} is stopped. */
  void interceptDisk(int id, DiskInterceptor interceptor) {
    interceptors.put(id, interceptor);
  }

  boolean hasFailed(int id) {
    return running.get(id).stopRequest().isDone();
  }

  RoleStoreMember getMember(int id) {
    return running.get(id).member();
  }

  void stopMember(int id) {
    Run run = running.remove(id);
    run.stopRequest().complete(true);
    run.stop().join();
    interceptors.remove(id);
  }

  int waitForLeader() {
    var leaderIds = new ArrayList<Integer>();
    Conditions.waitUntil(
        "a member leads",
        () -> {
          running.forEach(
              (id, run) -> leaderIds.addAll(run.member().isLeader() ? List.of(id) : List.of()));
          return !leaderIds.isEmpty();
        });
    return leaderIds.getFirst();
  }

  /** Silently cuts all links between member {@code id} and the others. */
  void isolateMember(int id) {
    links.stream()
        .filter(link -> link.from() == id || link.to() == id)
        .forEach(link -> link.proxy().setDropping(true, true));
  }

  /** Silently discards what the other members send on their connections to member {@code id}. */
  void dropRequestsTo(int id) {
    links.stream()
        .filter(link -> link.to() == id)
        .forEach(link -> link.proxy().setDropping(true, false));
  }

  void dropRequests(int from, int to) {
    selectProxies(from, to).forEach(proxy -> proxy.setDropping(true, false));
  }

  private Stream<DroppingProxy> selectProxies(int from, int to) {
    return links.stream().filter(link -> link.from() == from && link.to() == to).map(Link::proxy);
  }

  void healLinks(int from, int to) {
    selectProxies(from, to).forEach(DroppingProxy::heal);
  }

  void healLinks() {
    links.forEach(link -> link.proxy().heal());
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::stopMember);
    links.forEach(link -> link.proxy().close());
    assertThat(unexpectedFailures).as("failures of members without a disk fault").isEmpty();
  }
}
