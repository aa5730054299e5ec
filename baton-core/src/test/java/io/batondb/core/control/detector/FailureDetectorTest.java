package io.batondb.core.control.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.Probe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties of the detectors of three to five neighbors, in virtual time. */
class FailureDetectorTest {
  static IntStream generateSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void pausedServerIsSuspectedSoonAndSuspectsNobodyAfterwards(int seed) {
    var cluster = new Cluster(seed);
    Server paused = cluster.servers.getFirst();
    paused.pausedUntilMillis = cluster.nowMillis + cluster.random.nextInt(300, 10_000);
    cluster.runFor(230);
    assertThat(cluster.servers.stream().skip(1))
        .allMatch(server -> server.detector.findSuspicion(paused.id) == Suspicion.UNRESPONSIVE);

    cluster.runFor(16_000);
    assertThat(cluster.suspectedIds).containsExactly(paused.id);
    assertThat(cluster.demotedIds).containsExactly(paused.id);
    assertThat(cluster.servers).noneMatch(server -> server.detector.isImpaired(paused.id));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void onlyTheDelayedServerIsDemoted(int seed) {
    var cluster = new Cluster(seed);
    Server delayed = cluster.servers.getLast();
    delayed.sendDelayMillis = cluster.random.nextInt(70, 1000);
    cluster.runFor(2000);
    for (int second = 0; second < 10; second++) {
      assertThat(delayed.detector.isDemoted()).isTrue();
      cluster.runFor(1000);
    }
    assertThat(cluster.demotedIds).containsExactly(delayed.id);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void generalSlowdownDemotesNobody(int seed) {
    var cluster = new Cluster(seed);
    for (int step = 0; step < 40; step++) {
      cluster.servers.forEach(server -> server.sendDelayMillis += cluster.random.nextInt(8, 12));
      cluster.runFor(100);
    }
    long pauseEndMillis = cluster.nowMillis + cluster.random.nextInt(5000);
    cluster.servers.forEach(server -> server.pausedUntilMillis = pauseEndMillis);
    cluster.runFor(10_000);
    assertThat(cluster.demotedIds).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void onlyAMinorityIsDemotedWhenTheStorageOfAllFallsBehind(int seed) {
    var cluster = new Cluster(seed);
    for (Server server : cluster.servers) {
      server.storageBehind = true;
      cluster.runFor(cluster.random.nextInt(120, 3000));
    }
    assertThat(cluster.demotedIds).hasSize(cluster.servers.size() / 2);
    assertThat(cluster.servers).noneMatch(server -> server.detector.isDemoted());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void closedConnectionIsSuspectedUntilThePeerRespondsAgain(int seed) {
    var cluster = new Cluster(seed);
    FailureDetector observer = cluster.servers.getFirst().detector;
    Server peer = cluster.servers.getLast();
    peer.pausedUntilMillis = cluster.nowMillis + 60;
    observer.recordDisconnect(peer.id);
    cluster.runFor(59);
    assertThat(observer.findSuspicion(peer.id)).isEqualTo(Suspicion.DISCONNECTED);
    cluster.runFor(120);
    assertThat(observer.findSuspicion(peer.id)).isNull();
    assertThat(cluster.demotedIds).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void suspicionThatNoOtherServerSharesStopsImpairingThePeer(int seed) {
    var cluster = new Cluster(seed);
    Server observer = cluster.servers.getFirst();
    Server peer = cluster.servers.getLast();
    peer.delayedReceiverId = observer.id;
    cluster.runFor(1000);
    assertThat(observer.detector.isImpaired(peer.id)).isTrue();
    cluster.runFor(2000);
    assertThat(observer.detector.findSuspicion(peer.id)).isNotNull();
    assertThat(observer.detector.isImpaired(peer.id)).isFalse();
    assertThat(cluster.demotedIds).isEmpty();
  }

  private record Delivery(long timeMillis, int senderId, Probe probe) {}

  private static final class Server {
    final int id;
    final FailureDetector detector;
    final List<Delivery> inbox = new ArrayList<>();
    long nextTickMillis;
    long pausedUntilMillis;
    int sendDelayMillis = 1;
    int delayedReceiverId;
    boolean storageBehind;

    Server(int id, FailureDetector detector) {
      this.id = id;
      this.detector = detector;
    }
  }

  private static final class Cluster {
    final SplittableRandom random;
    final List<Server> servers = new ArrayList<>();
    final Set<Integer> suspectedIds = new HashSet<>();
    final Set<Integer> demotedIds = new HashSet<>();
    long nowMillis;

    Cluster(int seed) {
      random = new SplittableRandom(seed);
      List<Integer> ids = IntStream.rangeClosed(1, 3 + seed % 3).boxed().toList();
      for (int id : ids) {
        var server = new Server(id, new FailureDetector(id, id, () -> nowMillis * 1_000_000));
        Set<Integer> peerIds =
            ids.stream().filter(other -> other != id).collect(Collectors.toSet());
        server.detector.setPeers(peerIds, peerIds);
        server.nextTickMillis = random.nextInt(50);
        servers.add(server);
      }
      runFor(random.nextInt(1000, 2000));
    }

    void runFor(long durationMillis) {
      for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
        for (Server server : servers) {
          if (nowMillis >= server.pausedUntilMillis) {
            runIteration(server);
          }
        }
      }
    }

    /** The tick precedes the messages that arrived during a pause, which is the harder order. */
    private void runIteration(Server server) {
      if (nowMillis >= server.nextTickMillis) {
        server.nextTickMillis = nowMillis + random.nextInt(50, 53);
        server.detector.tick(
            new ServerCondition(server.storageBehind, server.storageBehind, 0, false, false, true),
            (id, probe) ->
                servers
                    .get(id - 1)
                    .inbox
                    .add(
                        new Delivery(
                            nowMillis
                                + (id == server.delayedReceiverId ? 300 : server.sendDelayMillis),
                            server.id,
                            probe)));
        suspectedIds.addAll(server.detector.listSuspectedServerIds());
        if (server.detector.isDemoted()) {
          demotedIds.add(server.id);
        }
      }
      for (Delivery delivery : server.inbox) {
        if (delivery.timeMillis() <= nowMillis) {
          server.detector.recordProbe(delivery.senderId(), delivery.probe());
        }
      }
      server.inbox.removeIf(delivery -> delivery.timeMillis() <= nowMillis);
    }
  }
}
