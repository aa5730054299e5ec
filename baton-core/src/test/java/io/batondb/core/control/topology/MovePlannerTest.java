package io.batondb.core.control.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.detector.SuccessorPlan;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovePlannerTest {
  private static final String CLUSTER = "east";

  private static List<ServerInfo> createServers(int count, int zoneCount) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id ->
            new ServerInfo(
                id, "s" + id, CLUSTER, "z" + id % zoneCount, "host:" + id, "http://host"))
        .toList();
  }

  private static Topology planUntilStable(Topology start, Set<Integer> vacated, Set<Integer> hot) {
    List<Integer> usable =
        start.servers().stream().map(ServerInfo::id).filter(id -> !vacated.contains(id)).toList();
    Topology topology = start;
    for (int round = 0; round < 2000; round++) {
      List<List<Integer>> next =
          MovePlanner.planPlacement(
              topology, CLUSTER, new MovePlanner.Conditions(usable, vacated, Map.of(), hot, hot));
      if (next.equals(topology.getPlacement(CLUSTER))) {
        return topology;
      }
      var newReplicaCounts = new HashMap<Integer, Integer>();
      for (int partition = 0; partition < next.size(); partition++) {
        var added = new HashSet<>(next.get(partition));
        assertThat(added).hasSize(3);
        topology.getReplicas(CLUSTER, partition).forEach(added::remove);
        assertThat(added).hasSizeLessThanOrEqualTo(1);
        added.forEach(serverId -> newReplicaCounts.merge(serverId, 1, Integer::sum));
      }
      assertThat(newReplicaCounts.values())
          .allMatch(count -> count <= Math.clamp(usable.size() / 5, 2, 8));
      topology = topology.withPlacement(CLUSTER, next);
    }
    throw new AssertionError("the placement keeps changing");
  }

  /** Returns the placement with which earlier releases created a cluster. */
  private static Topology createRing(int serverCount, int zoneCount, int partitionCount) {
    List<List<Integer>> ring =
        IntStream.range(0, partitionCount)
            .mapToObj(partition ->
                IntStream.range(0, 3)
                    .mapToObj(rank -> (partition + rank) % serverCount + 1)
                    .toList())
            .toList();
    return new Topology(
        "pair",
        1,
        partitionCount,
        createServers(serverCount, zoneCount),
        new TreeMap<>(Map.of(CLUSTER, ring)));
  }

  /** Requires that each server's leaderships would go to about a dozen others, a few to each. */
  private static void assertScattered(Topology topology) {
    List<List<Integer>> placement = topology.getPlacement(CLUSTER);
    for (ServerInfo server : topology.servers()) {
      int[] successorIds = SuccessorPlan.assignSuccessors(placement, server.id());
      Map<Integer, Long> gains =
          topology.getPartitions(server).stream()
              .filter(partition -> placement.get(partition).getFirst() == server.id())
              .collect(
                  Collectors.groupingBy(
                      partition -> successorIds[partition], Collectors.counting()));
      assertThat(gains).hasSizeBetween(10, 20);
      assertThat(gains.values()).allMatch(count -> count <= 5);
    }
  }

  @ParameterizedTest(name = "zoneCount={0}")
  @ValueSource(ints = {1, 3, 5})
  void newClustersAreScatteredOverFewSetsAndHaveTheirLeadersInPairs(int zoneCount) {
    List<ServerInfo> east = createServers(40, zoneCount);
    Stream<ServerInfo> west =
        east.stream()
            .map(server ->
                new ServerInfo(
                    server.id() + 40,
                    "w" + server.id(),
                    "west",
                    server.zone(),
                    "west:" + server.id(),
                    "http://west"));

    Topology topology =
        Placement.createTopology("pair", Stream.concat(east.stream(), west).toList(), 1024);

    assertScattered(topology.withServers(east, List.of()));
    assertThat(topology.getPlacement(CLUSTER).stream().map(Set::copyOf).distinct())
        .hasSizeLessThan(120);
    assertThat(IntStream.range(0, 1024))
        .allMatch(partition ->
            topology.getReplicas("west", partition).getFirst()
                == topology.getReplicas(CLUSTER, partition).getFirst() + 40);
  }

  @Test
  void ringIsScatteredAndKeepsItsZonesAndItsBalance() {
    Topology result = planUntilStable(createRing(39, 3, 1024), Set.of(), Set.of());

    assertScattered(result);
    IntSummaryStatistics counts = countReplicas(result, Set.of());
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
    assertThat(result.getPlacement(CLUSTER))
        .allSatisfy(
            replicas -> assertThat(replicas.stream().map(id -> id % 3).distinct()).hasSize(3));
  }

  @Test
  void scatteringWaitsWhileAServerIsDownOrFullOrAPartitionMoves() {
    Topology ring = createRing(16, 1, 256);
    List<Integer> all = ring.servers().stream().map(ServerInfo::id).toList();
    Function<MovePlanner.Conditions, Boolean> isChanged =
        conditions ->
            !MovePlanner.planPlacement(ring, CLUSTER, conditions)
                .equals(ring.getPlacement(CLUSTER));

    assertThat(
            Stream.of(
                    new MovePlanner.Conditions(all, Set.of(), Map.of(), Set.of(), Set.of()),
                    new MovePlanner.Conditions(
                        all.subList(1, 16), Set.of(), Map.of(), Set.of(), Set.of()),
                    new MovePlanner.Conditions(
                        all, Set.of(), Map.of(), Set.of(), Set.of(), Set.of(1)),
                    new MovePlanner.Conditions(
                        all, Set.of(), Map.of(0, List.of(3)), Set.of(), Set.of()))
                .map(isChanged))
        .containsExactly(true, false, false, false);
  }

  @Test
  void rebuildOfADeadServerStartsFromAllOfItsNeighbors() {
    Topology topology = Placement.createTopology("pair", createServers(40, 3), 1024);
    List<Integer> usable = IntStream.rangeClosed(2, 40).boxed().toList();

    List<List<Integer>> next =
        MovePlanner.planPlacement(
            topology,
            CLUSTER,
            new MovePlanner.Conditions(usable, Set.of(1), Map.of(), Set.of(), Set.of()));

    assertThat(
            topology.getPartitions(topology.getServer("s1")).stream()
                .map(next::get)
                .filter(replicas -> !replicas.contains(1))
                .map(List::getFirst)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(10);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void movesEndWithAnyZonesAndHotPartitions(int seed) {
    var random = new SplittableRandom(seed);
    int serverCount = random.nextInt(6, 25);
    int partitionCount = 1 << random.nextInt(2, 9);
    Topology ring =
        createRing(random.nextInt(3, serverCount), 1, partitionCount)
            .withServers(createServers(serverCount, random.nextInt(1, 6)), List.of());

    Topology result =
        planUntilStable(
            ring, Set.of(), Set.copyOf(random.ints(3, 0, partitionCount).boxed().toList()));

    long zoneCount = result.servers().stream().map(ServerInfo::zone).distinct().limit(3).count();
    assertThat(result.getPlacement(CLUSTER))
        .allMatch(replicas ->
            replicas.stream().map(id -> result.getServer("s" + id).zone()).distinct().count()
                == zoneCount);
  }

  private static IntSummaryStatistics countReplicas(Topology topology, Set<Integer> vacated) {
    return topology.servers().stream()
        .filter(server -> !vacated.contains(server.id()))
        .mapToInt(server -> topology.getPartitions(server).size())
        .summaryStatistics();
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void growthAndDrainConvergeToAnEvenPlacement(int seed) {
    var random = new SplittableRandom(seed);
    int finalCount = random.nextInt(5, 14);
    List<ServerInfo> servers = createServers(finalCount, finalCount);
    Topology small =
        Placement.createTopology(
            "pair", servers.subList(0, random.nextInt(3, finalCount)), 1 << random.nextInt(0, 8));
    Set<Integer> vacated = Set.of(random.nextInt(1, finalCount + 1));

    Topology result =
        planUntilStable(small.withServers(servers, List.copyOf(vacated)), vacated, Set.of());

    assertThat(result.getPlacement(CLUSTER))
        .allSatisfy(replicas -> assertThat(replicas).doesNotContainAnyElementsOf(vacated));
    IntSummaryStatistics counts = countReplicas(result, vacated);
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest(name = "zoneCount={0}")
  @ValueSource(ints = {1, 3, 6, 18})
  void growthCopiesAlmostOnlyToTheNewServers(int zoneCount) {
    List<ServerInfo> servers = createServers(18, zoneCount);
    List<Integer> serverIds = servers.stream().map(ServerInfo::id).toList();
    Topology topology =
        Placement.createTopology("pair", servers.subList(0, 12), 256)
            .withServers(servers, List.of());
    var conditions = new MovePlanner.Conditions(serverIds, Set.of(), Map.of(), Set.of(), Set.of());
    int copyCount = 0;

    while (countReplicas(topology, Set.of()).getMin() < 256 * 3 / 18) {
      List<List<Integer>> next = MovePlanner.planPlacement(topology, CLUSTER, conditions);
      assertThat(next).isNotEqualTo(topology.getPlacement(CLUSTER));
      for (int partition = 0; partition < next.size(); partition++) {
        var addedIds = new HashSet<>(next.get(partition));
        topology.getReplicas(CLUSTER, partition).forEach(addedIds::remove);
        copyCount += addedIds.size();
      }
      topology = topology.withPlacement(CLUSTER, next);
    }

    // The new servers get a third of the 768 replicas.
    assertThat(copyCount).isLessThanOrEqualTo(260);
  }

  @ParameterizedTest(name = "serverCount={0}")
  @ValueSource(ints = {3, 4, 5, 7, 40})
  void everyPartitionSpansThreeZones(int serverCount) {
    Topology topology = Placement.createTopology("pair", createServers(serverCount, 3), 256);

    assertThat(topology.getPlacement(CLUSTER))
        .allSatisfy(
            replicas -> assertThat(replicas.stream().map(id -> id % 3).distinct()).hasSize(3));
  }

  @Test
  void hotPartitionsEndOnDifferentServers() {
    Topology topology = createRing(9, 3, 64);
    Set<Integer> hot = Set.of(0, 9, 18);
    assertThat(
            hot.stream()
                .flatMap(partition -> topology.getReplicas(CLUSTER, partition).stream())
                .distinct())
        .hasSizeLessThan(9);

    Topology result = planUntilStable(topology, Set.of(), hot);

    assertThat(hot.stream().flatMap(partition -> result.getReplicas(CLUSTER, partition).stream()))
        .doesNotHaveDuplicates();
  }

  @Test
  void hotPartitionsOfOneSetOfAScatteredClusterEndOnDifferentServers() {
    Topology topology = Placement.createTopology("pair", createServers(40, 3), 1024);
    Set<Integer> firstSet = Set.copyOf(topology.getReplicas(CLUSTER, 0));
    Set<Integer> hot =
        IntStream.range(0, 1024)
            .boxed()
            .filter(partition -> firstSet.containsAll(topology.getReplicas(CLUSTER, partition)))
            .limit(4)
            .collect(Collectors.toSet());

    Topology result = planUntilStable(topology, Set.of(), hot);

    assertThat(hot.stream().flatMap(partition -> result.getReplicas(CLUSTER, partition).stream()))
        .hasSize(12)
        .doesNotHaveDuplicates();
  }

  @Test
  void brieflyHotPartitionsMoveOnlyTheirLeaders() {
    Topology topology = createRing(9, 3, 64);
    Set<Integer> hot = Set.of(0, 9, 18);
    List<Integer> usable = topology.servers().stream().map(ServerInfo::id).toList();

    List<List<Integer>> next =
        MovePlanner.planPlacement(
            topology,
            CLUSTER,
            new MovePlanner.Conditions(usable, Set.of(), Map.of(), hot, Set.of()));

    assertThat(hot.stream().map(partition -> next.get(partition).getFirst()))
        .doesNotHaveDuplicates();
    assertThat(next.stream().map(Set::copyOf).toList())
        .isEqualTo(topology.getPlacement(CLUSTER).stream().map(Set::copyOf).toList());
  }

  @Test
  void partitionInMotionDoesNotMoveAgain() {
    Topology topology =
        Placement.createTopology("pair", createServers(3, 9), 1)
            .withServers(createServers(5, 9), List.of());

    List<List<Integer>> next =
        MovePlanner.planPlacement(
            topology,
            CLUSTER,
            new MovePlanner.Conditions(
                List.of(2, 3, 4, 5), Set.of(1), Map.of(0, List.of(3)), Set.of(), Set.of()));

    assertThat(next).isEqualTo(topology.getPlacement(CLUSTER));
  }

  @Test
  void deadServerIsReplacedWhileItKeepsASurplusVoterFromLeaving() {
    Topology topology =
        Placement.createTopology("pair", createServers(4, 9), 1)
            .withPlacement(CLUSTER, List.of(List.of(2, 3)));
    var conditions =
        new MovePlanner.Conditions(
            List.of(1, 3, 4), Set.of(2), Map.of(0, List.of()), Set.of(), Set.of());

    assertThat(MovePlanner.planPlacement(topology, CLUSTER, conditions).getFirst())
        .contains(3)
        .doesNotContain(2);
  }

  @Test
  void singleReplicasThatAreSpreadOverThreeServersGrowToThree() {
    Topology topology =
        Placement.createTopology("pair", createServers(1, 3), 4)
            .withServers(createServers(3, 3), List.of())
            .withPlacement(CLUSTER, List.of(List.of(2), List.of(3), List.of(1), List.of(1)));
    var conditions =
        new MovePlanner.Conditions(List.of(1, 2, 3), Set.of(), Map.of(), Set.of(), Set.of());

    for (int round = 0; round < 2; round++) {
      topology =
          topology.withPlacement(CLUSTER, MovePlanner.planPlacement(topology, CLUSTER, conditions));
    }

    assertThat(topology.getPlacement(CLUSTER))
        .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder(1, 2, 3));
  }

  @Test
  void stalledTargetDoesNotBlockTheMovesToOtherServers() {
    Topology topology =
        Placement.createTopology("pair", createServers(5, 9), 8)
            .withPlacement(
                CLUSTER,
                IntStream.of(1, 4, 4, 5, 5, 5, 5, 5).mapToObj(id -> List.of(2, 3, id)).toList());

    List<List<Integer>> next =
        MovePlanner.planPlacement(
            topology,
            CLUSTER,
            new MovePlanner.Conditions(
                List.of(2, 3, 4, 5),
                Set.of(1),
                Map.of(1, List.of(4), 2, List.of(4)),
                Set.of(),
                Set.of()));

    assertThat(next.getFirst()).containsExactly(2, 3, 5);
  }
}
