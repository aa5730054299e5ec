package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.time.Month;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A year of routine operation with the default settings. See journal/ageing.md. */
class YearScenarioTest {
  /** One year does not reach the bounds of these, so other tests do. */
  private static final Set<String> SLOWLY_FILLING_RESOURCES =
      Set.of(
          "LoadStates.records",
          "LoadStates.endedLoads",
          "PartitionState.roleHistory",
          "role store: actions",
          "role store: history",
          "role store: loads",
          "role store: retired-loads");

  private final Simulation simulation =
      new Simulation(Long.getLong("batondb.simulation.firstSeed", 1));
  private final Map<String, Integer> documentSizes = new HashMap<>();
  private final Map<String, long[]> monthlyCounts = new TreeMap<>();

  @Test
  void resourcesAndThePauseStayLevelAndNoWriteIsLost() {
    simulation
        .getPair()
        .getRoleStore()
        .addObserver(document -> documentSizes.put(document.path(), document.data().length));
    var year = new SimulatedYear(simulation);
    var pauseMillis = new long[12];
    for (Month month : Month.values()) {
      pauseMillis[month.ordinal()] = year.runMaintenance().pauseMillis();
      if (month == month.firstMonthOfQuarter()) {
        simulation.getPair().getClusters().forEach(year::replaceServer);
      }
      IntStream.range(0, month.minLength()).forEach(_ -> year.runDay());
      simulation.runFor(Duration.ofSeconds(3));
      countResources(year)
          .forEach((name, count) ->
              monthlyCounts.computeIfAbsent(name, _ -> new long[12])[month.ordinal()] = count);
    }
    year.finishAndVerify();

    assertThat(Arrays.stream(pauseMillis)).allMatch(pause -> pause < pauseMillis[0] * 1.2);
    assertThat(monthlyCounts).containsKeys("CursorBlock.data", "Subscriptions.subscribers");
    var growing = new TreeMap<>(monthlyCounts);
    growing.values().removeIf(counts -> !isGrowing(counts));
    assertThat(growing).containsOnlyKeys(SLOWLY_FILLING_RESOURCES);
  }

  private Map<String, Long> countResources(SimulatedYear year) {
    Map<String, Long> counts = HeapCensus.countElements(year.getClient());
    for (SimulatedServer server : simulation.getDeployment().getServers()) {
      HeapCensus.countElements(Objects.requireNonNull(server.findNode()))
          .forEach((name, count) -> counts.merge(name, count, Long::sum));
      counts.merge("log bytes", server.getDisk().getImage().getLogSizeBytes(), Long::sum);
      counts.merge("state bytes", server.getDisk().getImage().getStateSizeBytes(), Long::sum);
      counts.merge("stored rows", server.getDisk().getImage().countRows(), Long::sum);
      SimulatedProcess process = Objects.requireNonNull(server.getMachine().findProcess());
      counts.merge("connections", (long) process.getConnections().size(), Long::sum);
      counts.merge("timers", process.getTimerCount(), Long::sum);
    }
    documentSizes.forEach((path, size) ->
        counts.merge("role store: " + path.replaceFirst("/.*", ""), (long) size, Long::sum));
    counts.merge("stored rows", -year.countPermanentRows(), Long::sum);
    return counts;
  }

  /**
   * Returns whether each count is above that of a quarter earlier, and the last quarter is 10%
   * above April to July. The first test excludes noise, and the second a resource that has levelled
   * off.
   */
  private static boolean isGrowing(long[] counts) {
    return IntStream.range(3, 12).allMatch(index -> counts[index] > counts[index - 3])
        && Arrays.stream(counts, 9, 12).min().orElseThrow()
            > Arrays.stream(counts, 3, 7).max().orElseThrow() * 1.1;
  }
}
