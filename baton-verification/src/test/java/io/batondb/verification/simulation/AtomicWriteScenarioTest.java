package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.MultiQuery;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

class AtomicWriteScenarioTest {
  private static final String TABLE = "atomic";
  private static final int ROWS_PER_WRITE = 5;
  private static final int WRITE_COUNT = 60;

  @SeededTest
  void failoverKeepsOrLosesEachWriteWholeAsItsReceiptSays(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(simulation.getOperator().createTable(TABLE, RowKey.SCHEMA));
    SimulatedProcess process =
        simulation.getDeployment().addClientMachine("application", EAST).startProcess();
    var client =
        new ClientCore(simulation.getPair().startRouter(process, null), Scenario.LONG_TIMEOUT);
    var ranges = new ArrayList<KeyRange>();
    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      String parcel = "p" + index;
      ranges.add(KeyRange.of(parcel));
      receipts.add(
          client.putAtomically(
              TABLE,
              LongStream.range(0, ROWS_PER_WRITE)
                  .mapToObj(hop -> Map.of("parcel", parcel, "hop", hop))
                  .toList()));
      simulation.runFor(Duration.ofMillis(30));
      if (index == WRITE_COUNT * 2 / 3) {
        Scenario.blockStream(simulation);
      }
    }
    receipts.forEach(simulation::awaitResult);

    LossReport report = Scenario.completeFailover(simulation);

    List<Page> pages =
        simulation.awaitResult(
            MultiQuery.readPages(client, TABLE, ranges, ReadOptions.STRONG, _ -> {}));
    assertThat(pages.stream().map(page -> page.rows().size()).toList())
        .contains(0, ROWS_PER_WRITE)
        .isEqualTo(
            receipts.stream()
                .map(receipt -> report.isLost(receipt.join()) ? 0 : ROWS_PER_WRITE)
                .toList());
  }
}
