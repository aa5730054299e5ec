package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.Destination;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;

/** Time to live, on replicas that reclaim at different times. */
final class ExpiryScenarioTest extends RetentionFixture {
  private static final Duration TTL = Duration.ofSeconds(6);

  @SeededTest
  void readsThatWaitThroughAnOutageReturnNoRowThatHasExpiredInIt(long seed) {
    startSimulation(seed);
    awaitResult(client.createTable(TABLE, SCHEMA.withTtl(TTL)));
    forEachParcel(parcel -> client.put(TABLE, createRow(parcel, Instant.EPOCH, getTime())));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    servers.forEach(SimulatedServer::kill);
    simulation.runFor(TTL.multipliedBy(4));

    servers.forEach(SimulatedServer::start);

    assertThat(countVisibleRows()).isZero();
  }

  private void assertEqualAtCheckpoint(Table table, int partition) {
    SimulatedPair pair = simulation.getPair();
    Receipt checkpoint =
        callServer(
                Destination.OWNER_LEADER,
                new CheckpointRequest(partition, pair.getRoles().epoch()),
                WriteResponse.class)
            .receipt();
    var request =
        new CheckpointRead(
            partition,
            checkpoint.position(),
            table.id(),
            RowRange.ALL,
            Limits.MAX_PAGE_ROWS,
            false,
            true);
    assertThat(
            pair.getServers().stream()
                .map(server ->
                    callServer(
                            new Destination.Server(server.getInfo().id()),
                            request,
                            CheckpointPage.class)
                        .digest())
                .distinct())
        .as("digests at %s", checkpoint)
        .hasSize(1);
  }

  /**
   * Writes, overwrites and deletes for several times the time to live, with skewed clocks, restarts
   * and a switchover.
   */
  private void checkExpiry(long seed, TableSchema schema) {
    startSimulation(seed);
    RandomGenerator random = process.getRandom();
    simulation
        .getPair()
        .getServers()
        .forEach(server ->
            server.getMachine().setClockOffset(Duration.ofMillis(random.nextInt(-500, 500))));
    Table table = awaitResult(client.createTable(TABLE, schema));
    for (int round = 0; round < 16; round++) {
      Instant scannedAt = Instant.ofEpochSecond(getTime().getEpochSecond() / 3 * 3);
      forEachParcel(parcel ->
          parcel > 0 && random.nextInt(4) == 0
              ? client.delete(TABLE, createKey(parcel, scannedAt))
              : client.put(
                  TABLE,
                  createRow(
                      parcel, scannedAt, getTime().minusSeconds(random.nextInt(parcel + 1)))));
      assertThat(countVisibleRows()).isPositive();
      if (round == 8) {
        Scenario.completeSwitchover(simulation);
      } else if (round % 5 == 4) {
        restartServer(random.nextBoolean() ? EAST : WEST, random.nextInt(3));
      }
      assertEqualAtCheckpoint(table, round % 2);
      simulation.runFor(Duration.ofMillis(500));
    }
    simulation.runFor(TTL.plusSeconds(3));
    assertThat(countVisibleRows()).isZero();
    simulation.runUntil(
        "every replica had reclaimed every row", () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void rowsExpireByWriteTimeOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL));
  }

  @SeededTest
  void rowsExpireByAKeyColumnOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL, "scanned_at"));
  }

  @SeededTest
  void rowsExpireByAValueColumnOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL, "updated_at"));
  }
}
