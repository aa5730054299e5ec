package io.batondb.server.rolestore;

import static io.batondb.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.port.RoleStore.Check;
import io.batondb.core.control.port.RoleStore.Document;
import io.batondb.core.control.port.RoleStore.Operation;
import io.batondb.core.control.port.RoleStore.Outcome;
import io.batondb.core.control.port.RoleStore.Put;
import io.batondb.core.message.RoleStoreContact;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.ListenAddresses;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("extended")
class ZooKeeperRoleStoreTest {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final NettyRuntime runtime =
      NettyRuntime.create("test", MessageCodec.CLIENT, 0, Map.of());
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<ZooKeeperRoleStore> stores = new ArrayList<>();
  private TestEnsemble ensemble;

  @AfterEach
  void stopEverything() {
    stores.forEach(store -> runtime.getScheduler().execute(store::close));
    runtime.close();
    ensemble.close();
    assertThat(fatalErrors).isEmpty();
  }

  private void startEnsemble(int memberCount) {
    runtime.setFatalHandler(fatalErrors::add);
    ensemble = new TestEnsemble(directory, memberCount);
  }

  private ZooKeeperRoleStore openStore(Map<String, String> addressMap, int... memberIds) {
    var store =
        ZooKeeperRoleStore.open(
            ensemble.getAccess(memberIds),
            addressMap,
            RoleStoreLogin.LOOPBACK_ONLY,
            runtime.getScheduler());
    stores.add(store);
    waitForMember(store, memberIds[0]);
    return store;
  }

  private <T> T callOnOwner(Consumer<Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    runtime.getScheduler().execute(() -> call.accept(result::complete));
    return result.join();
  }

  private void waitForMember(ZooKeeperRoleStore store, int id) {
    waitUntil(
        "the store uses member " + id,
        () ->
            ensemble
                .getClientAddress(id)
                .equals(callOnOwner(onResult -> onResult.accept(store.getConnectedMember()))));
  }

  private Outcome commit(RoleStore store, Operation... operations) {
    return callOnOwner(onOutcome -> store.commit(List.of(operations), onOutcome));
  }

  private Document read(RoleStore store, String path) {
    return this.<Document>callOnOwner(onRead -> store.read(path, onRead));
  }

  private List<String> watch(RoleStore store, String... paths) {
    var versions = new CopyOnWriteArrayList<String>();
    runtime
        .getScheduler()
        .execute(() -> {
          for (String path : paths) {
            store.watch(path, document -> versions.add(document.path() + "@" + document.version()));
          }
        });
    return versions;
  }

  private static Put put(String path, long expectedVersion) {
    return new Put(path, expectedVersion, new byte[] {(byte) (expectedVersion + 1)});
  }

  @Test
  void transactionsAreAtomicAndVersionsCountFromOne() {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    assertThat(read(store, "roles").version()).isZero();
    assertThat(commit(store, put("loads/1-a:b c", 0), put("roles", 0)))
        .isEqualTo(Outcome.COMMITTED);
    assertThat(read(store, "loads").version()).isZero();
    assertThat(commit(store, put("loads", 0), put("roles", 1))).isEqualTo(Outcome.COMMITTED);
    for (Operation conflicting :
        List.of(
            put("roles", 0),
            put("roles", 1),
            put("absent", 1),
            new Check("roles", 1),
            new Check("roles", 0),
            new Check("absent", 1))) {
      assertThat(commit(store, put("loads", 1), conflicting)).isEqualTo(Outcome.CONFLICT);
    }
    assertThat(
            commit(
                store, new Check("roles", 2), new Check("loads", 1), new Check("loads/1-a:b c", 1)))
        .isEqualTo(Outcome.COMMITTED);
    assertThat(read(store, "roles").data()).containsExactly(2);
  }

  @Test
  void watchesDeliverInTheirOrderAndSurviveRestartOfTheEnsemble() {
    startEnsemble(1);
    commit(openStore(Map.of(), 1), put("roles", 0), put("links/z", 0), put("linksNot", 0));
    var store =
        ZooKeeperRoleStore.open(
            ensemble.getAccess(1), Map.of(), RoleStoreLogin.LOOPBACK_ONLY, runtime.getScheduler());
    stores.add(store);
    List<String> versions = watch(store, "links", "roles");
    waitUntil("the documents arrive", () -> versions.contains("roles@1"));
    assertThat(versions).containsExactly("links@0", "links/z@1", "roles@1");

    ensemble.stopMember(1);
    assertThat(read(store, "roles")).isNull();
    ensemble.startMember(1);
    var writer = openStore(Map.of(), 1);
    assertThat(commit(writer, put("roles", 1))).isEqualTo(Outcome.COMMITTED);
    waitUntil("the change arrives", () -> versions.contains("roles@2"));
    assertThat(commit(writer, put("links/a:b", 0))).isEqualTo(Outcome.COMMITTED);
    waitUntil("the new document arrives", () -> versions.contains("links/a:b@1"));
  }

  @Test
  void memberSendsNoNotificationForServerRecordsAndHistory() throws Exception {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    assertThat(commit(store, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    var paths = new CopyOnWriteArrayList<String>();
    var client = new ZooKeeper(ensemble.getClientAddress(1), 10_000, _ -> {});
    try {
      client.addWatch(
          ensemble.getAccess(1).rootPath(),
          event -> paths.add(DocumentNodes.getDocumentPath(String.valueOf(event.getPath()))),
          AddWatchMode.PERSISTENT_RECURSIVE);
      commit(store, put("servers/1", 0), put("history/a", 0), put("loads/1-servers:1", 0));
      commit(store, put("servers/1", 1), put("roles", 1));
      waitUntil("the last change arrives", () -> paths.contains("roles"));
      assertThat(paths).containsExactly("loads/1-servers:1", "roles");
    } finally {
      client.close();
    }
    assertThatThrownBy(() -> store.watch("servers/1", _ -> {}))
        .hasMessageContaining("path=servers/1");
  }

  @Test
  void newSessionSkipsFinalDocuments() {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    assertThat(commit(store, put("loads/1-complete", 0), put("loads/2-open", 0)))
        .isEqualTo(Outcome.COMMITTED);
    List<String> versions = watch(store, "loads");
    waitUntil("both loads are delivered", () -> versions.contains("loads/2-open@1"));
    read(store, "roles");
    runtime.getScheduler().execute(() -> store.markFinal("loads/1-complete"));
    versions.clear();
    ensemble.stopMember(1);
    ensemble.startMember(1);
    waitUntil("the open load is delivered again", () -> versions.contains("loads/2-open@1"));
    assertThat(versions).doesNotContain("loads/1-complete@1");
  }

  @Test
  void lostReplyIsUnknownAndTheStoreReturnsToItsPreferredMember() {
    startEnsemble(3);
    try (var proxy = new DroppingProxy(ensemble.getClientAddress(1))) {
      var store = openStore(Map.of(ensemble.getClientAddress(1), proxy.getAddress()), 1, 2, 3);
      List<String> versions = watch(store, "roles");
      assertThat(commit(store, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
      proxy.setDropping(false, true);
      // A retry would be answered with CONFLICT.
      assertThat(commit(store, put("roles", 1))).isEqualTo(Outcome.UNKNOWN);
      waitUntil("the missed change arrives", () -> versions.contains("roles@2"));
      assertThat(commit(store, put("roles", 2))).isEqualTo(Outcome.COMMITTED);
      proxy.heal();
      waitForMember(store, 1);
      assertThat(read(store, "roles").version()).isEqualTo(3);
    }
  }

  @Test
  void followerCommitsBeforeTheLeaderAndTheCommitSurvivesTheLeader() {
    startEnsemble(3);
    int leaderId = ensemble.waitForLeader();
    var writer = openStore(Map.of(), leaderId);
    var follower = openStore(Map.of(), leaderId % 3 + 1);
    assertThat(commit(follower, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    assertThat(commit(writer, new Check("roles", 1))).isEqualTo(Outcome.COMMITTED);

    ensemble.dropRequestsTo(leaderId);
    var outcome = new CompletableFuture<Outcome>();
    runtime
        .getScheduler()
        .execute(() -> writer.commit(List.of(put("roles", 1)), outcome::complete));

    waitUntil("the follower has version 2", () -> read(follower, "roles").version() == 2);
    assertThat(outcome).as("the outcome at the leader, which has no acknowledgement").isNotDone();
    ensemble.stopMember(leaderId);
    ensemble.waitForLeader();
    assertThat(read(openStore(Map.of(), (leaderId + 1) % 3 + 1), "roles").version()).isEqualTo(2);
  }

  @Test
  void followerOfFiveMembersDoesNotCommitWithTheLeaderAlone() {
    startEnsemble(5);
    int leaderId = ensemble.waitForLeader();
    var follower = openStore(Map.of(), leaderId % 5 + 1);
    assertThat(commit(follower, put("roles", 0))).isEqualTo(Outcome.COMMITTED);

    for (int offset = 1; offset <= 3; offset++) {
      ensemble.isolateMember((leaderId + offset) % 5 + 1);
    }

    assertThat(commit(follower, put("roles", 1))).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void storeDialsAnotherMemberWhileItsOwnDoesNotRespond() {
    startEnsemble(3);
    try (var proxy = new DroppingProxy(ensemble.getClientAddress(1))) {
      var store = openStore(Map.of(ensemble.getClientAddress(1), proxy.getAddress()), 1, 2);
      proxy.setDropping(true, true);

      String memberAtFailure =
          callOnOwner(onResult ->
              store.commit(
                  List.of(put("roles", 0)), _ -> onResult.accept(store.getConnectedMember())));

      assertThat(memberAtFailure).isEqualTo(ensemble.getClientAddress(2));
      assertThat(commit(store, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    }
  }

  @Test
  void isolatedLeaderCannotConfirmCheck() {
    startEnsemble(3);
    int leaderId = ensemble.waitForLeader();
    var isolated = openStore(Map.of(), leaderId);
    assertThat(commit(isolated, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    ensemble.isolateMember(leaderId);
    assertThat(commit(isolated, new Check("roles", 1))).isEqualTo(Outcome.UNKNOWN);

    var majority = openStore(Map.of(), leaderId % 3 + 1);
    assertThat(commit(majority, put("roles", 1))).isEqualTo(Outcome.COMMITTED);
    ensemble.healLinks();
    waitForMember(isolated, leaderId);
    assertThat(commit(isolated, new Check("roles", 1))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void memberWithEmptyDiskDoesNotVoteUntilItHasCopiedTheData() throws Exception {
    startEnsemble(3);
    ensemble.stopMember(1);
    var store = openStore(Map.of(), 2);
    assertThat(commit(store, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    ensemble.stopMember(2);
    ensemble.stopMember(3);
    Files.move(ensemble.getConfig(2).dataDirectory(), directory.resolve("lost"));

    // Member 1 never saw the document, and would form a quorum without it if member 2 voted.
    ensemble.startMember(1);
    ensemble.startMember(2);
    waitUntil(
        "the store is disconnected",
        () -> this.<Boolean>callOnOwner(onResult -> onResult.accept(!store.isConnected())));
    assertThat(read(store, "roles")).isNull();
    ensemble.startMember(3);
    waitForMember(store, 2);
    assertThat(read(store, "roles").version()).isEqualTo(1);
  }

  @Test
  void memberRefusesUnsafeDirectoriesAndAddresses() throws Exception {
    startEnsemble(1);
    RoleStoreConfig config = ensemble.getConfig(1);
    ensemble.waitForLeader();
    ensemble.stopMember(1);
    assertThatThrownBy(() -> RoleStoreMember.initializeDirectory(config))
        .hasMessageContaining("already holds a role store");
    Files.move(config.dataDirectory(), directory.resolve("lost"));
    assertThatThrownBy(() -> RoleStoreMember.start(config, false)).hasMessageContaining("is empty");
    assertThatThrownBy(() ->
            ListenAddresses.requireAllowed("address", "0.0.0.0:1", TransportSecurity.LOOPBACK_ONLY))
        .hasMessageContaining("--insecure");
  }

  @Test
  void adminCreatesPairOnceAndLinksIdempotently() {
    startEnsemble(1);
    var servers = List.of(new PairConfig.Server("a", "east", null, "127.0.0.1:1", "127.0.0.1:2"));
    var config = new PairConfig("pair", "east", null, ensemble.getAccess(1), servers, Map.of());
    try (var admin = RoleStoreAdmin.connect(config, false, ADMIN_TIMEOUT)) {
      String pairId = admin.createPair(config, 4);
      assertThat(
              Json.decode(read(openStore(Map.of(), 1), Documents.ROLES).data(), RoleRecord.class)
                  .pairId())
          .isEqualTo(pairId);
      assertThatThrownBy(() -> admin.createPair(config, 4))
          .hasMessage("rootPath=/baton/test already holds a pair");
      admin.createFirstLink(pairId, new InboundLink("main", "target", List.of("127.0.0.1:3")));
      admin.createFirstLink(pairId, new InboundLink("main", "target", List.of("127.0.0.1:3")));
      assertThatThrownBy(() ->
              admin.createFirstLink(
                  pairId, new InboundLink("main", "target", List.of("127.0.0.1:4"))))
          .hasMessageContaining("name=main");
    }
  }

  @Test
  void lossReportOfTheLargestPairIsStored() {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    var random = new Random(1);
    List<LossReport.Range> ranges =
        IntStream.range(0, Limits.MAX_PARTITION_COUNT)
            .mapToObj(partition ->
                new LossReport.Range(
                    partition,
                    random.nextLong(1L << 40),
                    random.nextLong(1L << 41),
                    random.nextLong(1L << 40),
                    random.nextLong(1L << 51),
                    false,
                    random.nextLong(1L << 40),
                    random.nextLong(1L << 60)))
            .toList();
    List<String> loadIds =
        Stream.generate(() -> new BigInteger(330, random).toString(36))
            .limit(LossReport.MAX_OPEN_LOAD_COUNT)
            .toList();
    Put put =
        Documents.put(
            "losses/2", 0, new LossReport(2, "east", true, 0L, true, ranges, List.of(), loadIds));

    assertThat(commit(store, put, put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    assertThat(read(store, "losses/2").data()).isEqualTo(put.data());
    assertThat(read(store, "roles").data()).containsExactly(1);
  }

  @Test
  void membersReportTheirHeapAndDisk() throws Exception {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    Consumer<Consumer<List<ResourceUsage>>> listUsage =
        onResult -> onResult.accept(store.listResourceUsage());

    waitUntil("the member has reported", () -> callOnOwner(listUsage).size() == 3);

    assertThat(callOnOwner(listUsage))
        .allMatch(usage -> usage.used() < usage.limit())
        .map(usage -> usage.name() + "=" + usage.limit())
        .contains(
            "role_store_heap_bytes=" + Runtime.getRuntime().maxMemory(),
            "role_store_disk_bytes=" + Files.getFileStore(directory).getTotalSpace());

    List<ResourceUsage> firstUsage = callOnOwner(listUsage);
    Files.write(directory.resolve("filler"), new byte[8 << 20]);
    waitUntil("the member has reported again", () -> !callOnOwner(listUsage).equals(firstUsage));
  }

  @Test
  void deletionRequiresTheVersion() {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    commit(store, put("loads/1-a", 0));
    assertThat(commit(store, new RoleStore.Delete("loads/1-a", 2))).isEqualTo(Outcome.CONFLICT);
    assertThat(commit(store, new RoleStore.Delete("loads/1-a", 1))).isEqualTo(Outcome.COMMITTED);
    assertThat(read(store, "loads/1-a").version()).isZero();
  }

  @Test
  void largeChangesLeaveMemoryAndDiskLevelAndAnAbsentMemberCatchesUp() throws Exception {
    startEnsemble(3);
    var store = openStore(Map.of(), 3);
    assertThat(commit(openStore(Map.of(), 1), put("roles", 0))).isEqualTo(Outcome.COMMITTED);
    assertThat(commit(openStore(Map.of(), 2), put("roles", 1))).isEqualTo(Outcome.COMMITTED);
    int absentId = ensemble.waitForLeader() == 1 ? 2 : 1;
    ensemble.stopMember(absentId);
    var data = new byte[512 << 10];
    int changeCount = 400;
    for (int version = 0; version < changeCount; version++) {
      assertThat(commit(store, new Put("catalog", version, data))).isEqualTo(Outcome.COMMITTED);
    }

    assertThat(ensemble.getMember(3).countCachedTransactions() * data.length)
        .isLessThanOrEqualTo(BoundedDatabase.MAX_RECENT_BYTES * 2);
    try (Stream<Path> files =
        Files.list(ensemble.getConfig(3).dataDirectory().resolve("version-2"))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(170L << 20);
    }
    ensemble.startMember(absentId);
    assertThat(read(openStore(Map.of(), absentId), "catalog").version()).isEqualTo(changeCount);
  }

  @Test
  void oversizedTransactionFailsWithoutEndingTheSession() {
    startEnsemble(1);
    var store = openStore(Map.of(), 1);
    var data = new byte[1 << 20];
    new Random(1).nextBytes(data);
    var oversized = new CompletableFuture<Outcome>();

    Outcome next =
        callOnOwner(onOutcome -> {
          store.commit(List.of(new Put("links", 0, data)), oversized::complete);
          store.commit(List.of(put("roles", 0)), onOutcome);
        });

    assertThat(oversized.join()).isEqualTo(Outcome.UNKNOWN);
    assertThat(next).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void leaderWithAHungDiskIsUnreachableBeforeItHalts() {
    startEnsemble(3);
    int leaderId = ensemble.waitForLeader();
    ZooKeeperRoleStore store = openStore(Map.of(), leaderId);
    waitForReachability(store, true);
    var repair = new CompletableFuture<Boolean>();
    ensemble.interceptDisk(leaderId, _ -> repair.join());
    try {
      runtime.getScheduler().execute(() -> store.readClock(_ -> {}));

      waitForReachability(store, false);

      assertThat(ensemble.hasFailed(leaderId)).isFalse();
    } finally {
      repair.complete(true);
    }
    waitForReachability(store, true);
  }

  private void waitForReachability(RoleStore store, Boolean expected) {
    waitUntil(
        "the member has reachable=" + expected,
        () ->
            expected.equals(
                this.<List<RoleStoreContact>>callOnOwner(
                        onResult -> onResult.accept(store.getMembers()))
                    .getFirst()
                    .reachable()));
  }
}
