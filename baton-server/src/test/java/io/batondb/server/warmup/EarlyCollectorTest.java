package io.batondb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Urgency;
import java.lang.management.MemoryUsage;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class EarlyCollectorTest {
  private static final long EDEN_MEBIBYTES = 500;

  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final List<Long> collectedMebibytes = new ArrayList<>();
  private Urgency urgency = Urgency.NORMAL;
  private long usedMebibytes;
  private final EarlyCollector collector =
      new EarlyCollector(
          createScheduler(),
          () -> new MemoryUsage(0, usedMebibytes << 20, EDEN_MEBIBYTES << 20, -1));

  /** Work in the background counts as a collection. */
  @SuppressWarnings("unchecked")
  private Scheduler createScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, arguments) -> {
              if (method.getName().equals("schedule")) {
                timers.add((Runnable) arguments[1]);
              } else if (method.getName().equals("computeInBackground")) {
                collectedMebibytes.add(usedMebibytes);
                usedMebibytes = 0;
                ((Consumer<Object>) arguments[1]).accept(((Supplier<?>) arguments[0]).get());
              }
              return method.getName().equals("getUrgency") ? urgency : null;
            });
  }

  private void setEastRole(Role role) {
    collector.followRoles(
        new RoleRecord(
            "pair-id",
            "pair",
            2,
            1,
            new TreeMap<>(Map.of("east", role, "west", Role.STANDBY)),
            Transition.forSwitchover("id", "west", 1000, 1000, false, "test", 0),
            null,
            null,
            List.of(),
            List.of(),
            0,
            0,
            false,
            List.of()));
  }

  private void runPolls(int pollCount, long mebibytesPerPoll) {
    for (int index = 0; index < pollCount; index++) {
      usedMebibytes += mebibytesPerPoll;
      timers.remove().run();
    }
  }

  @Test
  void collectionStartsTwoSecondsEarly() {
    setEastRole(Role.ACTIVE);
    runPolls(70, 10);
    assertThat(collectedMebibytes).containsExactly(310L, 310L);
  }

  @Test
  void collectionsBecomeAtMostTwiceAsFrequent() {
    setEastRole(Role.ACTIVE);
    runPolls(12, 50);
    assertThat(collectedMebibytes).containsExactly(300L, 300L);
  }

  @Test
  void noCollectionStartsFromTheLastRoundOfMarkersOn() {
    setEastRole(Role.ACTIVE);
    runPolls(30, 10);
    urgency = Urgency.CRITICAL;
    runPolls(5, 10);
    setEastRole(Role.ACTIVE_TO_STANDBY);
    urgency = Urgency.NORMAL;
    runPolls(1, 10);
    assertThat(collectedMebibytes).isEmpty();
    assertThat(timers).isEmpty();
  }
}
