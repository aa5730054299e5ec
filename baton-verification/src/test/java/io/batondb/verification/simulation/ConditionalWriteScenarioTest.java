package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.AtomicResult;
import io.batondb.client.ClientCore;
import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.ReadOptions;
import io.batondb.client.RowWrite;
import io.batondb.producer.PathChoice;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.UpdateWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

class ConditionalWriteScenarioTest {
  private static final String TABLE = "claims";

  private static ClientCore startClient(Simulation simulation, PathChoice pathChoice) {
    SimulatedProcess process =
        simulation.getDeployment().addClientMachine("application", Deployment.EAST).startProcess();
    return new ClientCore(
        simulation.getPair().startClientRouter(process, pathChoice), Scenario.LONG_TIMEOUT);
  }

  private static CompletableFuture<ConditionalResult> claimParcel(
      ClientCore client, String parcel, String courier) {
    return client.updateRow(
        TABLE,
        new RowWrite(
            RowWrite.Kind.PUT,
            Map.of("parcel", parcel, "hop", 0L, "value", courier),
            Condition.ifAbsent()));
  }

  private static Object readCourier(Simulation simulation, ClientCore client, String parcel) {
    return simulation
        .awaitResult(client.get(TABLE, new RowKey(parcel, 0).toColumns(), ReadOptions.STRONG))
        .orElseThrow()
        .get("value");
  }

  @SeededTest
  void eachParcelIsClaimedOnceThroughSwitchovers(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(simulation.getOperator().createTable(TABLE, RowKey.SCHEMA));
    List<ClientCore> clients =
        Stream.of(PathChoice.DIRECT, PathChoice.GATEWAYS, PathChoice.GATEWAYS)
            .map(path -> startClient(simulation, path))
            .toList();
    var claims = new ArrayList<List<CompletableFuture<ConditionalResult>>>();
    for (int round = 0; round < 2; round++) {
      CompletableFuture<RoleChange> switchover =
          simulation
              .getOperator()
              .startSwitchover(round == 0, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
      while (!switchover.isDone()) {
        String parcel = "p" + claims.size();
        claims.add(
            IntStream.range(0, clients.size())
                .mapToObj(index -> claimParcel(clients.get(index), parcel, "c" + index))
                .toList());
        simulation.runFor(Duration.ofMillis(2));
      }
      Scenario.requireCompleted(switchover.join());
      simulation.runFor(Duration.ofSeconds(2));
    }

    for (int index = 0; index < claims.size(); index++) {
      List<ConditionalResult> results =
          claims.get(index).stream().map(simulation::awaitResult).toList();
      Object owner = readCourier(simulation, clients.getFirst(), "p" + index);
      for (int courier = 0; courier < results.size(); courier++) {
        ConditionalResult result = results.get(courier);
        assertThat(result.applied()).isEqualTo(owner.equals("c" + courier));
        assertThat(result.applied() || result.currentRow().get("value").equals(owner)).isTrue();
      }
    }
  }

  @SeededTest
  void racingUpdatesFollowTheModelThroughCrashesASwitchoverAndAFailover(long seed) {
    var simulation = new Simulation(seed);
    List<UpdateWorkload> workloads =
        Stream.of(false, true)
            .map(hasVersionColumn ->
                new UpdateWorkload(
                    simulation.getDeployment(),
                    simulation.getHistory(),
                    hasVersionColumn,
                    Duration.ofMillis(15)))
            .toList();
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedServer server = simulation.getPair().getServers(Deployment.EAST).getFirst();
    server.kill();
    simulation.runFor(Duration.ofSeconds(2));
    server.start();
    simulation.runFor(Duration.ofSeconds(3));
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scenario.completeFailover(simulation);
    cut.cancel();
    Scenario.completeRejoin(simulation, false);

    simulation.finishAndVerify();
    assertThat(workloads)
        .allMatch(workload -> workload.getAppliedCount() > 200 && workload.getFailedCount() > 200);
  }

  @SeededTest
  void atomicWriteOfTheMostRowsIsSavedWholeOrReturnsEachRowOrIsRefused(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(simulation.getOperator().createTable(TABLE, RowKey.SCHEMA));
    ClientCore client = startClient(simulation, PathChoice.GATEWAYS);
    int rowCount = RowUpdate.MAX_ATOMIC_BATCH_SIZE;
    String value = "v".repeat(200);
    BiFunction<Integer, Condition, CompletableFuture<AtomicResult>> patchKeys =
        (count, condition) ->
            client.writeAtomically(
                TABLE,
                IntStream.range(0, count)
                    .mapToObj(hop ->
                        new RowWrite(
                            RowWrite.Kind.PATCH, new RowKey("p", hop).toColumns(), condition))
                    .toList());
    assertThat(simulation.awaitResult(patchKeys.apply(rowCount, Condition.ifAbsent())).applied())
        .isTrue();
    simulation.awaitResult(
        client.putAtomically(
            TABLE,
            IntStream.range(0, rowCount)
                .mapToObj(hop -> Map.of("parcel", "p", "hop", hop, "value", value))
                .toList()));

    // The first fits in the response, and the second is read afterwards.
    for (int count : List.of(100, rowCount)) {
      assertThat(simulation.awaitResult(patchKeys.apply(count, Condition.ifAbsent())).currentRows())
          .hasSize(count)
          .allMatch(row -> value.equals(row.get("value")));
    }
    assertThatThrownBy(() -> simulation.awaitResult(patchKeys.apply(rowCount + 1, Condition.NONE)))
        .hasMessageContaining("at most 1000");
  }

  @SeededTest
  void replayRestoresAnUncontestedClaimAndReportsAContestedOne(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(simulation.getOperator().createTable(TABLE, RowKey.SCHEMA));
    ClientCore client = startClient(simulation, PathChoice.DIRECT);
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    for (String parcel : List.of("uncontested", "contested", "racing")) {
      assertThat(simulation.awaitResult(claimParcel(client, parcel, "lost")).applied()).isTrue();
    }
    simulation.awaitResult(claimParcel(client, "dependent", "lost"));
    simulation.awaitResult(
        client.updateRow(
            TABLE,
            new RowWrite(
                RowWrite.Kind.PATCH,
                Map.of("parcel", "dependent", "hop", 0L, "value", "next"),
                Condition.ifExists())));
    Scenario.completeFailover(simulation);
    cut.cancel();
    assertThat(simulation.awaitResult(claimParcel(client, "contested", "later")).applied())
        .isTrue();
    LossReport report = Scenario.awaitFinalReport(simulation);

    // This claim reaches the leader between the replay's look-up and its write.
    var racingClaim = new AtomicReference<CompletableFuture<ConditionalResult>>();
    int partition = new RowKey("racing", 0).getPartition(simulation.getPair().getPartitionCount());
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, LookupRequest lookup)
              && lookup.partition() == partition
              && racingClaim.get() == null) {
            racingClaim.set(claimParcel(client, "racing", "later"));
          }
        });
    Map<String, MarkedRow.State> states =
        simulation.awaitResult(simulation.getOperator().scanLoss(report, true)).stream()
            .collect(
                Collectors.toMap(
                    marked ->
                        (String)
                            new RowCodec(RowKey.SCHEMA)
                                .decodeMutation(marked.row().key(), null)
                                .get("parcel"),
                    MarkedRow::state,
                    (_, last) -> last));

    boolean raceWon = simulation.awaitResult(racingClaim.get()).applied();
    assertThat(states)
        .isEqualTo(
            Map.of(
                "uncontested",
                MarkedRow.State.MISSING,
                "contested",
                MarkedRow.State.CONFLICT,
                "dependent",
                MarkedRow.State.CONFLICT,
                "racing",
                raceWon ? MarkedRow.State.CONFLICT : MarkedRow.State.MISSING));
    assertThat(readCourier(simulation, client, "uncontested")).isEqualTo("lost");
    assertThat(readCourier(simulation, client, "contested")).isEqualTo("later");
    assertThat(readCourier(simulation, client, "racing")).isEqualTo(raceWon ? "later" : "lost");
  }
}
