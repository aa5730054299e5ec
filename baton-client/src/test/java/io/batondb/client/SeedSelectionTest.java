package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Router;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which pair a new client takes, when its seeds are stale, aliases, or names of many servers. */
class SeedSelectionTest {
  private static final String STALE_SEED = "stale:1";
  private static final String ALIAS_PREFIX = "alias-";
  private static final String SHARED_NAME = "all:1";

  private final ClientFixture fixture = new ClientFixture(1, 1, null, ClientFixture.TIMEOUT);
  private final FakePair pair = fixture.pair;
  private final FakePair foreignPair = new FakePair("foreign", fixture.scheduler, 1);
  private final List<String> sharedNameTargets = new ArrayList<>();
  private String reusedAddress = STALE_SEED;

  private final Transport transport =
      new Transport() {
        @Override
        public Connection connect(String endpoint, Lane lane, ConnectionListener listener) {
          String address = endpoint.replace(SHARED_NAME + "/", "").replace(ALIAS_PREFIX, "");
          return address.equals(reusedAddress)
              ? foreignPair.connect("east-1:1", lane, listener)
              : pair.connect(address, lane, listener);
        }

        @Override
        public void resolveEndpoints(String address, Consumer<List<String>> onResult) {
          List<String> endpoints =
              address.equals(SHARED_NAME)
                  ? sharedNameTargets.stream().map(target -> address + "/" + target).toList()
                  : List.of(address);
          fixture.scheduler.execute(() -> onResult.accept(endpoints));
        }
      };

  private CompletableFuture<Receipt> putRow(String pairName, List<String> seeds) {
    var router = new Router(seeds, fixture.scheduler, transport);
    if (pairName != null) {
      router.requirePairName(pairName);
    }
    var core = new ClientCore(router, ClientFixture.TIMEOUT);
    router.start();
    return core.put(FakePair.TABLE, ClientFixture.createRow("a", 1, 7));
  }

  private void expectOwnPairWrite(CompletableFuture<Receipt> write, Duration maxDelay) {
    assertThat(fixture.measureSuccess(write)).isLessThan(maxDelay);
    assertThat(fixture.getStoredValues(0)).containsExactly(7L);
    assertThat(foreignPair.getRequests(WriteRequest.class)).isEmpty();
  }

  @BeforeEach
  void configureForeignPair() {
    foreignPair.getServer(1).oneWayDelay = Duration.ZERO;
    foreignPair.topology =
        new Topology(
            "foreign",
            0,
            1,
            foreignPair.topology.servers().stream()
                .map(server ->
                    new ServerInfo(
                        server.id(),
                        server.name(),
                        server.cluster(),
                        "zone",
                        "lab-" + server.address(),
                        ""))
                .toList(),
            foreignPair.topology.placement());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void staleSeedThatAnswersFirstIsOutvoted(int seed) {
    var random = new Random(seed);
    String prefix = random.nextBoolean() ? ALIAS_PREFIX : "";
    var seeds = new ArrayList<>(List.of(STALE_SEED, prefix + "east-2:1", prefix + "west-4:1"));
    Collections.shuffle(seeds, random);
    expectOwnPairWrite(putRow(null, seeds), Duration.ofMillis(200));
  }

  @Test
  void reusedAddressThatThePairStillListsIsDisconnected() {
    reusedAddress = "east-3:1";
    expectOwnPairWrite(
        putRow(null, List.of("east-3:1", "west-4:1", "west-5:1")), Duration.ofMillis(200));
    assertThat(foreignPair.getServer(1).requests).isEmpty();
  }

  @Test
  void tieNamesBothPairs() {
    assertThat(fixture.awaitFailure(putRow(null, List.of(STALE_SEED, "west-4:1"))))
        .hasMessageContainingAll("stale:1 has pair=foreign-name", "west-4:1 has pair=pair-name");
    assertThat(foreignPair.getRequests(WriteRequest.class)).isEmpty();
  }

  @Test
  void pairNameResolvesATie() {
    expectOwnPairWrite(
        putRow("pair-name", List.of(STALE_SEED, "west-4:1")), Duration.ofMillis(200));
  }

  @Test
  void pairNameRefusesTheOnlySeed() {
    assertThat(fixture.awaitFailure(putRow("pair-name", List.of(STALE_SEED))))
        .hasMessageContainingAll("one pair=pair-name", "stale:1 has pair=foreign-name");
  }

  @Test
  void staleSeedIsRefusedWhileTheOwnPairIsDown() {
    pair.servers.forEach(server -> server.setStopped(true));
    CompletableFuture<Receipt> write = putRow(null, List.of(STALE_SEED, "east-1:1", "west-4:1"));
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    pair.servers.forEach(server -> server.setStopped(false));
    expectOwnPairWrite(write, Duration.ofSeconds(5));
  }

  @Test
  void oneAnswerSufficesIfItListsTheOtherSeeds() {
    pair.servers.stream().skip(1).forEach(server -> server.setPaused(true));
    expectOwnPairWrite(
        putRow(null, List.of("west-4:1", "west-5:1", "east-1:1")), Duration.ofMillis(10));
  }

  @Test
  void silentAliasDelaysTheStartOnlyByTheAnswerTimeout() {
    pair.getServer(4).setPaused(true);
    expectOwnPairWrite(
        putRow(null, List.of("alias-west-4:1", "alias-east-1:1")), Duration.ofMillis(1600));
  }

  @Test
  void nameStandsForAllOfItsAddresses() {
    sharedNameTargets.addAll(List.of("west-4:1", STALE_SEED, "east-2:1"));
    pair.getServer(4).setPaused(true);
    expectOwnPairWrite(putRow(null, List.of(SHARED_NAME)), Duration.ofMillis(20));
  }
}
