package io.batondb.core.control.status;

import static io.batondb.protocol.cluster.Readiness.Verdict.AT_RISK;
import static io.batondb.protocol.cluster.Readiness.Verdict.BLOCKED;
import static io.batondb.protocol.cluster.Readiness.Verdict.READY;
import static io.batondb.protocol.cluster.Readiness.Verdict.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.LossEvidence;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleStoreContact;
import io.batondb.core.message.ServerConditions;
import io.batondb.core.message.WriteObstacle;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class PairEvaluationTest {
  private static final int PARTITION_COUNT = 8;

  /** Servers 1 to 3 are in east, which is Active, and 4 to 6 in west. */
  private static final List<ServerInfo> SERVERS =
      IntStream.rangeClosed(1, 6)
          .mapToObj(id ->
              new ServerInfo(
                  id,
                  "server-" + id,
                  id <= 3 ? "east" : "west",
                  "zone-" + id % 3,
                  "host-" + id + ":1",
                  "http://host-" + id))
          .toList();

  private static final RoleRecord ROLES = readDocument(Documents.ROLES, RoleRecord.class);
  private static final Topology TOPOLOGY = readDocument(Documents.TOPOLOGY, Topology.class);

  private final Set<Integer> unresponsiveIds = new HashSet<>();
  private final Set<Integer> followerIds = new HashSet<>();
  private final Set<String> deadMembers = new HashSet<>();
  private final Map<Integer, WriteObstacle> obstaclesByServer = new HashMap<>();
  private final Map<Integer, List<Problem>> reportedProblems = new HashMap<>();
  private UnaryOperator<List<Integer>> selectVoters = replicas -> replicas;
  private boolean hasLease = true;
  private boolean hasNearMembers = true;
  private long ownerHeartbeatAgeMillis;
  private long remoteHeartbeatAgeMillis;

  private static <T> T readDocument(String path, Class<T> type) {
    return Documents.createPair("id", "orders", "east", SERVERS, PARTITION_COUNT).stream()
        .map(RoleStore.Put.class::cast)
        .filter(put -> put.path().equals(path))
        .map(put -> Json.decode(put.data(), type))
        .findFirst()
        .orElseThrow();
  }

  private PeerMessage.Report createReport(ServerInfo server) {
    var partitions = new ArrayList<PairStatus.PartitionStatus>();
    var obstacles = new TreeMap<Integer, WriteObstacle>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<Integer> replicas = TOPOLOGY.getReplicas(server.cluster(), partition);
      if (replicas.getFirst() == server.id() && !followerIds.contains(server.id())) {
        partitions.add(
            Json.MAPPER.convertValue(
                Map.of(
                    "partition",
                    partition,
                    "epoch",
                    1,
                    "lagMillis",
                    0,
                    "voterIds",
                    selectVoters.apply(replicas)),
                PairStatus.PartitionStatus.class));
        obstacles.compute(partition, (_, _) -> obstaclesByServer.get(server.id()));
      }
    }
    List<RoleStoreContact> members =
        Stream.of("east", "west", "third")
            .map(site ->
                new RoleStoreContact(
                    site,
                    hasNearMembers && site.equals(server.cluster()),
                    !deadMembers.contains(site)))
            .toList();
    return new PeerMessage.Report(
        0,
        new PairStatus.ServerStatus(
            server.name(),
            "",
            "",
            true,
            false,
            true,
            1,
            partitions.size(),
            0,
            true,
            hasLease,
            null),
        partitions,
        List.of(),
        reportedProblems.getOrDefault(server.id(), List.of()),
        new ServerConditions(
            obstacles,
            obstacles.containsValue(WriteObstacle.DISK_FULL),
            List.of(),
            new TreeMap<>(),
            List.copyOf(unresponsiveIds),
            members,
            ownerHeartbeatAgeMillis,
            new LossEvidence(0, Map.of(), Map.of(), Map.of(), 0)),
        new PeerMessage.RemoteHeartbeatAge(1, remoteHeartbeatAgeMillis));
  }

  private PairStatus evaluateStatus(Predicate<Integer> responds) {
    var reports = new TreeMap<Integer, PeerMessage.Report>();
    SERVERS.stream()
        .filter(server -> responds.test(server.id()))
        .forEach(server -> reports.put(server.id(), createReport(server)));
    return PairEvaluation.evaluateStatus(
        new PairObservation(
            ROLES, TOPOLOGY, FailoverPolicy.MANUAL, List.of(), List.of(), List.of(), 0, reports));
  }

  private PairStatus assertVerdicts(
      Readiness.Verdict writes, Readiness.Verdict switchover, Readiness.Verdict failover) {
    PairStatus status = evaluateStatus(id -> !unresponsiveIds.contains(id));
    assertThat(status.readiness())
        .extracting(Readiness::writes, Readiness::switchover, Readiness::failover)
        .containsExactly(writes, switchover, failover);
    assertThat(Json.decode(Json.encode(status), PairStatus.class)).isEqualTo(status);
    assertThat(Json.MAPPER.valueToTree(status).get("writable"))
        .hasToString(writes == UNKNOWN ? "null" : String.valueOf(writes == READY));
    return status;
  }

  @Test
  void healthyPairIsReadyForEverything() {
    assertThat(assertVerdicts(READY, READY, READY).problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"east,READY", "west,AT_RISK", "third,AT_RISK"})
  void deadMemberOutsideTheActivesSitePutsTheFailoverAtRisk(
      String member, Readiness.Verdict expected) {
    deadMembers.add(member);
    PairStatus status = assertVerdicts(READY, READY, expected);
    assertThat(status.problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.ROLE_STORE_MEMBER_UNREACHABLE);
    assertThat(status.failoverBlockers()).isEmpty();
  }

  @Test
  void partitionsWithOneCauseAreOneProblem() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String message = partition == 0 ? "fetches" : "waits at position=" + partition * 100;
      reportedProblems
          .computeIfAbsent(1 + partition % 3, _ -> new ArrayList<>())
          .add(new Problem(Problem.Kind.STREAM_ROLLBACK, "east", null, partition, message));
    }

    assertThat(assertVerdicts(BLOCKED, BLOCKED, READY).problems())
        .extracting(Problem::describe)
        .containsExactly(
            "STREAM_ROLLBACK (cluster=east, partition=0): fetches",
            "STREAM_ROLLBACK (cluster=east): in 7 partitions, such as [1, 2, 3, 4, 5, 6, 7]: waits at position=300");
  }

  @Test
  void singleVoterIsAProblemOfItsCluster() {
    selectVoters = replicas -> replicas.getFirst() == 1 ? List.of(1) : replicas;

    assertThat(assertVerdicts(READY, READY, READY).problems())
        .extracting(Problem::kind, Problem::cluster)
        .containsExactly(tuple(Problem.Kind.SINGLE_VOTER, "east"));
  }

  @Test
  void majorityInOneZoneIsAProblem() {
    selectVoters = replicas -> replicas.getFirst() == 1 ? List.of(1, 1, 2) : replicas;

    assertThat(assertVerdicts(READY, READY, READY).problems())
        .singleElement()
        .matches(problem -> problem.kind() == Problem.Kind.ZONE_MAJORITY)
        .matches(problem -> problem.message().contains("zone=zone-1"));
  }

  @Test
  void memberOfUnknownSiteMayBeInTheActives() {
    hasNearMembers = false;
    assertVerdicts(READY, READY, READY);
    deadMembers.add("east");
    assertVerdicts(READY, READY, AT_RISK);
  }

  @ParameterizedTest
  @CsvSource({"DISK_FULL,READY", "NO_LEASE,READY", "UNKNOWN_TIME,BLOCKED", "APPLY_STALLED,BLOCKED"})
  void obstacleInTheActiveBlocksWritesAndNamesItsServer(
      WriteObstacle obstacle, Readiness.Verdict switchover) {
    obstaclesByServer.put(2, obstacle);
    assertThat(assertVerdicts(BLOCKED, switchover, READY).problems())
        .map(Problem::describe)
        .singleElement()
        .asString()
        .startsWith(obstacle + " (cluster=east, server=server-2)");
  }

  @ParameterizedTest
  @EnumSource
  void obstacleInTheStandbyShowsInBothRoleChanges(WriteObstacle obstacle) {
    obstaclesByServer.put(5, obstacle);
    assertVerdicts(READY, BLOCKED, obstacle == WriteObstacle.UNKNOWN_TIME ? BLOCKED : AT_RISK);
  }

  @Test
  void suspendedPartitionBlocksWrites() {
    obstaclesByServer.put(1, WriteObstacle.SUSPENDED);
    assertThat(evaluateStatus(_ -> true).readiness().writes()).isEqualTo(BLOCKED);
  }

  @Test
  void serversThatNobodyHearsCostTheQuorum() {
    unresponsiveIds.addAll(List.of(2, 3));
    followerIds.add(1);
    List<Problem> problems = assertVerdicts(BLOCKED, BLOCKED, READY).problems();
    assertThat(problems).extracting(Problem::kind).containsExactly(Problem.Kind.NO_QUORUM);
    assertThat(problems.getFirst().message())
        .contains(
            "servers=[server-2, server-3]", "'baton recover --cluster east --accept-data-loss'");
  }

  @Test
  void serverThatHearsNobodyKnowsNothing() {
    unresponsiveIds.addAll(List.of(2, 3, 4, 5, 6));
    followerIds.add(1);
    assertThat(assertVerdicts(UNKNOWN, UNKNOWN, UNKNOWN).problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,60000", "60000,0"})
  void silentActiveIsUnknownUntilBothSourcesOfItsLeaseAreSilent(
      long storeMillis, long grantorMillis) {
    unresponsiveIds.addAll(List.of(1, 2, 3));
    ownerHeartbeatAgeMillis = storeMillis;
    remoteHeartbeatAgeMillis = grantorMillis;
    assertThat(assertVerdicts(UNKNOWN, UNKNOWN, UNKNOWN).failoverBlockers()).isEmpty();
    ownerHeartbeatAgeMillis = 60_000;
    remoteHeartbeatAgeMillis = 60_000;
    assertVerdicts(BLOCKED, BLOCKED, READY);
  }

  @Test
  void isolatedActiveDoesNotKnowWhetherItWasReplaced() {
    unresponsiveIds.addAll(List.of(4, 5, 6));
    assertVerdicts(READY, BLOCKED, UNKNOWN);
    hasLease = false;
    obstaclesByServer.put(1, WriteObstacle.NO_LEASE);
    assertVerdicts(UNKNOWN, UNKNOWN, UNKNOWN);
  }

  @Test
  void missingReportsMakeTheWriteVerdictUnknownAndNeverWrong() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      obstaclesByServer.clear();
      obstaclesByServer.put(
          random.nextInt(1, 7),
          WriteObstacle.values()[random.nextInt(WriteObstacle.values().length)]);
      int responderMask = random.nextInt(1, 1 << SERVERS.size());
      assertThat(evaluateStatus(id -> (responderMask & (1 << (id - 1))) != 0).readiness().writes())
          .as("seed=%d", seed)
          .isIn(UNKNOWN, evaluateStatus(_ -> true).readiness().writes());
    }
  }

  @ParameterizedTest
  @EnumSource
  void manualExplainsEveryProblem(Problem.Kind kind) throws IOException {
    assertThat(
            Files.readString(Path.of("../docs/troubleshooting.md")).contains("| `" + kind + "` |"))
        .as("the table of problems in docs/troubleshooting.md has a row for kind=%s", kind)
        .isTrue();
  }
}
