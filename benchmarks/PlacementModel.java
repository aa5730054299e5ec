import io.batondb.core.control.detector.SuccessorPlan;
import io.batondb.core.control.topology.MovePlanner;
import io.batondb.core.control.topology.Placement;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs the real planner on 40 servers and 1,024 partitions, and prints a table of the copies and of
 * the resulting placement. A copy comes from the partition's first replica that has one of its two
 * slots free. The unit of time is one copy at a sender's full rate, and a server receives at up to
 * twice that rate, or {@code -DreceiverRate} times. With {@code -DleadersOnly=true}, followers send
 * nothing.
 *
 * <p>From an unpacked release: {@code java -cp 'lib/*' PlacementModel.java}
 */
public final class PlacementModel {
  private static final String CLUSTER = "east";
  private static final int SERVER_COUNT = 40;
  private static final int PARTITION_COUNT = 1024;
  private static final int FAILED_SERVER_ID = 20;
  private static final int STEPS_PER_COPY = 20;
  private static final double RECEIVER_RATE = Integer.getInteger("receiverRate", 2);
  private static final boolean LEADERS_ONLY = Boolean.getBoolean("leadersOnly");
  private static final int SLOTS_PER_SENDER = 2;

  private record Copy(int partition, int targetId) {}

  private final Map<Copy, Double> stepsByCopy = new LinkedHashMap<>();
  private final Map<Copy, Integer> sendersByCopy = new LinkedHashMap<>();
  private final Topology start;
  private final Set<Integer> deadIds;
  private Topology topology;
  private int copyCount;

  private PlacementModel(Topology start, Set<Integer> deadIds) {
    this.start = start;
    this.deadIds = deadIds;
    topology = start;
  }

  public static void main(String[] arguments) {
    System.out.println(
        "| zones | event | copies | time | of it, the repair | busy senders | neighbors | sets | successors | most leaderships to one | leader pairs |");
    System.out.println("| --- ".repeat(11) + "|");
    for (int zoneCount : List.of(1, 3, Integer.MAX_VALUE)) {
      Topology initial =
          Placement.createTopology("pair", createServers(SERVER_COUNT, zoneCount), PARTITION_COUNT);
      var emptyDisk = new PlacementModel(initial, Set.of());
      initial
          .getPartitions(initial.findServer(FAILED_SERVER_ID))
          .forEach(partition -> emptyDisk.stepsByCopy.put(new Copy(partition, FAILED_SERVER_ID), 0.0));
      emptyDisk.runMoves(zoneCount, "an empty disk");
      Set<Integer> deadIds = Set.of(FAILED_SERVER_ID);
      Topology repaired = new PlacementModel(initial, deadIds).runMoves(zoneCount, "a dead server");
      new PlacementModel(
              repaired.withServers(createServers(SERVER_COUNT + 1, zoneCount), List.of()), deadIds)
          .runMoves(zoneCount, "then a new server");
      new PlacementModel(initial.withServers(createServers(60, zoneCount), List.of()), Set.of())
          .runMoves(zoneCount, "from 40 to 60 servers");
      new PlacementModel(initial.withPlacement(CLUSTER, createRing()), Set.of())
          .runMoves(zoneCount, "from a ring");
    }
  }

  private static List<ServerInfo> createServers(int serverCount, int zoneCount) {
    return IntStream.rangeClosed(1, serverCount)
        .mapToObj(id ->
            new ServerInfo(id, "s" + id, CLUSTER, "z" + id % zoneCount, "h" + id + ":1", "http://h"))
        .toList();
  }

  private static List<List<Integer>> createRing() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition ->
            IntStream.range(0, 3).mapToObj(rank -> (partition + rank) % SERVER_COUNT + 1).toList())
        .toList();
  }

  private Topology runMoves(int zoneCount, String event) {
    int stepCount = 0;
    int repairStepCount = 0;
    boolean repairing = deadIds.stream().anyMatch(id -> !start.getPartitions(start.findServer(id)).isEmpty());
    double usedStepCount = 0;
    for (planMoves(); !stepsByCopy.isEmpty(); planMoves()) {
      stepCount++;
      assignSlots();
      for (Map.Entry<Copy, Integer> entry : sendersByCopy.entrySet()) {
        int targetId = entry.getKey().targetId();
        double rate =
            Math.min(
                1.0 / Collections.frequency(sendersByCopy.values(), entry.getValue()),
                RECEIVER_RATE
                    / sendersByCopy.keySet().stream().filter(copy -> copy.targetId() == targetId).count());
        usedStepCount += rate;
        stepsByCopy.merge(entry.getKey(), rate, Double::sum);
      }
      copyCount += (int) stepsByCopy.values().stream().filter(PlacementModel::isFinished).count();
      stepsByCopy.values().removeIf(PlacementModel::isFinished);
      sendersByCopy.keySet().retainAll(stepsByCopy.keySet());
      repairStepCount += repairing ? 1 : 0;
      repairing &= !stepsByCopy.isEmpty();
    }
    System.out.printf(
        "| %s | %s | %d | %.1f | %.1f | %.1f | %s |%n",
        zoneCount > SERVER_COUNT ? "one per server" : zoneCount,
        event,
        copyCount,
        stepCount / (double) STEPS_PER_COPY,
        repairStepCount / (double) STEPS_PER_COPY,
        usedStepCount / Math.max(1, stepCount),
        describePlacement());
    return topology;
  }

  private static boolean isFinished(double stepCount) {
    return stepCount >= STEPS_PER_COPY;
  }

  private void planMoves() {
    List<Integer> usableIds =
        topology.servers().stream().map(ServerInfo::id).filter(id -> !deadIds.contains(id)).toList();
    while (true) {
      var joiningIds = new HashMap<Integer, List<Integer>>();
      for (Copy copy : stepsByCopy.keySet()) {
        joiningIds.computeIfAbsent(copy.partition(), _ -> new ArrayList<>()).add(copy.targetId());
      }
      List<List<Integer>> next =
          MovePlanner.planPlacement(
              topology,
              CLUSTER,
              new MovePlanner.Conditions(usableIds, deadIds, joiningIds, Set.of(), Set.of()));
      if (next.equals(topology.getPlacement(CLUSTER))) {
        return;
      }
      for (int partition = 0; partition < next.size(); partition++) {
        for (int serverId : next.get(partition)) {
          if (!topology.getReplicas(CLUSTER, partition).contains(serverId)) {
            stepsByCopy.put(new Copy(partition, serverId), 0.0);
          }
        }
      }
      topology = topology.withPlacement(CLUSTER, next);
    }
  }

  private void assignSlots() {
    for (Copy copy : stepsByCopy.keySet()) {
      topology.getReplicas(CLUSTER, copy.partition()).stream()
          .filter(serverId -> serverId != copy.targetId())
          .limit(LEADERS_ONLY ? 1 : Long.MAX_VALUE)
          .filter(serverId -> Collections.frequency(sendersByCopy.values(), serverId) < SLOTS_PER_SENDER)
          .findFirst()
          .ifPresent(serverId -> sendersByCopy.putIfAbsent(copy, serverId));
    }
  }

  /** The leader pairs are those with another cluster that has kept the placement of the start. */
  private String describePlacement() {
    List<List<Integer>> placement = topology.getPlacement(CLUSTER);
    var neighborsById = new HashMap<Integer, Set<Integer>>();
    placement.forEach(replicas ->
        replicas.forEach(
            id -> neighborsById.computeIfAbsent(id, _ -> new HashSet<>()).addAll(replicas)));
    List<Map<Integer, Integer>> gains =
        neighborsById.keySet().stream().map(id -> countGains(placement, id)).toList();
    return "%s | %d | %s | %d | %d"
        .formatted(
            formatRange(neighborsById.values().stream().mapToInt(ids -> ids.size() - 1)),
            placement.stream().map(Set::copyOf).distinct().count(),
            formatRange(gains.stream().mapToInt(Map::size)),
            gains.stream().flatMap(counts -> counts.values().stream()).reduce(0, Math::max),
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition ->
                    List.of(
                        placement.get(partition).getFirst(),
                        start.getReplicas(CLUSTER, partition).getFirst()))
                .distinct()
                .count());
  }

  /** Returns how many leaderships each successor of {@code serverId} would get. */
  private static Map<Integer, Integer> countGains(List<List<Integer>> placement, int serverId) {
    int[] successorIds = SuccessorPlan.assignSuccessors(placement, serverId);
    var counts = new HashMap<Integer, Integer>();
    for (int partition = 0; partition < placement.size(); partition++) {
      if (placement.get(partition).getFirst() == serverId) {
        counts.merge(successorIds[partition], 1, Integer::sum);
      }
    }
    return counts;
  }

  private static String formatRange(IntStream values) {
    IntSummaryStatistics range = values.summaryStatistics();
    return "%.1f (%d-%d)".formatted(range.getAverage(), range.getMin(), range.getMax());
  }
}
