package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the servers contribute to the runbook's procedure for a partition without an intact copy.
 */
class SalvageScenarioTest {
  private static final TableSchema SCHEMA =
      new TableSchema(List.of(new Column("id", ColumnType.TEXT)), "id", List.of());
  private static final NodeSettings SETTINGS = Scenario.checkpointEvery(Duration.ofSeconds(1));
  private static final RowCodec CODEC = new RowCodec(SCHEMA);
  private static final byte[] KEY = CODEC.encodeKey(Map.of("id", "a key"));

  private Simulation simulation;
  private Router router;
  private Catalog catalog;
  private int partition;
  private long producerCount;

  private void startPair(long seed) {
    simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withNode(SETTINGS));
    router =
        simulation
            .getPair()
            .startRouter(
                simulation.getDeployment().addClientMachine("caller", EAST).startProcess(), null);
    catalog =
        (Catalog)
            callServer(Destination.ANY_SERVER, new AdminRequest.CreateTable("target", SCHEMA));
    partition = RowKeys.getPartition(KEY, 0, simulation.getPair().getPartitionCount());
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Returns the response, or the {@link BatonException}. */
  private Object callServer(Destination destination, Message request) {
    var response = new CompletableFuture<Object>();
    router.call(
        destination,
        request,
        Message.class,
        router.computeDeadline(Duration.ofSeconds(20)),
        response::complete,
        response::complete);
    return simulation.awaitResult(response);
  }

  private Object writeRow(byte @Nullable [] value, long version) {
    var rows = new RowBlock.Builder();
    rows.add(KEY, value, version);
    ProducerId.Kind kind =
        version == RowBlock.NO_VERSION ? ProducerId.Kind.NAMED : ProducerId.Kind.INBOUND;
    var batch =
        new Batch(
            new ProducerId(kind, 1, ++producerCount),
            0,
            1,
            0,
            catalog.getTable("target").id(),
            rows.build());
    return callServer(
        Destination.OWNER_LEADER,
        new WriteRequest(
            partition, simulation.getPair().getRoles().epoch(), catalog.version(), batch));
  }

  private Object salvagePage(SimulatedServer server) {
    return callServer(
        new Destination.Server(server.getInfo().id()),
        new SalvageRequest(partition, catalog.getTable("target").id(), new byte[Long.BYTES], null));
  }

  private void damageReplicas(List<SimulatedServer> servers) {
    damageReplicas(servers, _ -> true);
  }

  private void damageReplicas(List<SimulatedServer> servers, Predicate<Integer> isDamagedTable) {
    servers.forEach(server -> server.damageRows(partition, isDamagedTable));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(Scenario.getStatus(simulation).problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.DAMAGED_REPLICA)
        .hasSameSizeAs(servers);
  }

  /** Returns a write to the damaged partition, which has had no acknowledgement for 10 s. */
  private Write requireRefusal() {
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    List<Write> writes =
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(client::put)
            .toList();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(writes)
        .filteredOn(write -> write.getOutcome() != Write.Outcome.ACKNOWLEDGED)
        .containsExactly(writes.get(partition));
    assertThat(Scenario.getStatus(simulation).writable()).isFalse();
    return writes.get(partition);
  }

  private void waitForAcknowledgement(Write write) {
    simulation.runUntil(
        "the refused write was saved", () -> write.getOutcome() == Write.Outcome.ACKNOWLEDGED);
  }

  @SeededTest
  void partitionWithoutAnIntactReplicaRefusesWritesUntilASwitchover(long seed) {
    startPair(seed);
    damageReplicas(simulation.getPair().getServers(EAST));

    Write write = requireRefusal();

    Scenario.completeSwitchover(simulation);
    waitForAcknowledgement(write);
  }

  @SeededTest
  void damagedQuorumRefusesWritesUntilTheIntactReplicaReturns(long seed) {
    startPair(seed);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    servers.getLast().kill();
    damageReplicas(servers.subList(0, 2));

    Write write = requireRefusal();

    servers.getLast().start();
    waitForAcknowledgement(write);
  }

  @ParameterizedTest(name = "failoverCount={0}")
  @ValueSource(ints = {1, 2})
  void replicaThatHasMissedTheRewindOffersNoRows(int failoverCount) {
    startPair(1);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    var lag = Scenario.blockStream(simulation);
    assertThat(writeRow(CODEC.encodeValue(Map.of()), RowBlock.NO_VERSION))
        .isInstanceOf(WriteResponse.class);
    simulation.runFor(Duration.ofSeconds(1));
    Scenario.stopGracefully(simulation, List.of(servers.getLast()));
    Scenario.completeFailover(simulation);
    lag.cancel();
    Scenario.completeRejoin(simulation, false);
    if (failoverCount == 2) {
      Scenario.completeFailover(simulation);
    }
    assertThat(salvagePage(servers.getFirst())).isInstanceOf(SalvageRequest.Response.class);
    servers.forEach(SimulatedServer::kill);
    servers.getLast().start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(salvagePage(servers.getLast()))
        .isInstanceOfSatisfying(
            BatonException.class,
            refusal -> {
              assertThat(refusal.getCode()).isEqualTo(ErrorCode.CONFLICT);
              assertThat(refusal).hasMessageContaining("reported as lost");
            });
  }

  private void damageEveryCopy() {
    damageEveryCopy(_ -> true);
  }

  private void damageEveryCopy(Predicate<Integer> isDamagedTable) {
    // Even a damaged leader of west would send the whole stream, which is still in its log.
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::kill);
    damageReplicas(simulation.getPair().getServers(EAST), isDamagedTable);
  }

  private void emptyPartition() {
    var request = new AdminRequest.RecoverPartitions(EAST, List.of(), null, true, true, true);
    assertThat(simulation.awaitResult(simulation.getOperator().recoverPartitions(request)))
        .matches(plan -> plan.started());
    simulation.runFor(Duration.ofSeconds(15));
  }

  /** See journal/salvage-keeps-future-versions.md. */
  @Test
  void salvagedRowFromTheFutureDoesNotUndoALaterDelete() {
    startPair(1);
    byte[] value = CODEC.encodeValue(Map.of());
    Duration offset = Duration.ofMinutes(2);
    setClockOffsets(offset);
    simulation.runUntil(
        "the row had a version from the future",
        () ->
            ((WriteResponse) writeRow(value, RowBlock.NO_VERSION)).receipt().version()
                > router.getScheduler().getWallMicros() + offset.toMillis() * 500);
    setClockOffsets(Duration.ZERO);
    // Simulated damage covers a whole table, and the row must stay readable.
    damageEveryCopy(tableId -> tableId != catalog.getTable("target").id());
    var salvaged =
        (SalvageRequest.Response) salvagePage(simulation.getPair().getServers(EAST).getFirst());
    RowBlock.Reader row = salvaged.page().rows().createReader();
    assertThat(row.advance()).isTrue();
    emptyPartition();
    assertThat(writeRow(null, RowBlock.NO_VERSION)).isInstanceOf(WriteResponse.class);
    simulation.runFor(offset);

    assertThat(writeRow(value, row.getVersion(RowBlock.NO_VERSION)))
        .isInstanceOf(WriteResponse.class);

    var lookup = new LookupRequest(partition, catalog.getTable("target").id(), List.of(KEY));
    RowBlock.Reader stored =
        ((LookupResponse) callServer(Destination.OWNER_LEADER, lookup)).rows().createReader();
    assertThat(stored.advance() && !stored.isDelete())
        .as("whether the deleted row is back")
        .isFalse();
  }

  private void setClockOffsets(Duration offset) {
    simulation.getPair().getServers().forEach(server -> server.getMachine().setClockOffset(offset));
    simulation.getPair().getRoleStore().getMachine().setClockOffset(offset);
  }

  @Test
  void emptiedPartitionTakesOldRowsAfterANewDelete() {
    startPair(1);
    damageEveryCopy();
    emptyPartition();
    assertThat(writeRow(null, RowBlock.NO_VERSION)).isInstanceOf(WriteResponse.class);
    simulation.runFor(Duration.ofSeconds(5));

    long oldVersion = router.getScheduler().getWallMicros() - Duration.ofDays(30).toMillis() * 1000;

    assertThat(writeRow(CODEC.encodeValue(Map.of()), oldVersion)).isInstanceOf(WriteResponse.class);
  }
}
