package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.commands.RowStoreEdits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Repairs data that 4a102f6 wrote, in all three clusters, with a clock that was 50 years ahead for
 * 35 s. In table {@code status}, ids 1 to 4 were written and id 5 was deleted during that time, id
 * 6 was written after it, and ids 7 and 8 before it.
 */
@Tag("process")
class TimeRepairTest {
  private static final Path FIXTURE =
      Path.of("src", "test", "fixtures", "damaged", "4a102f6-fast-clock.zip");
  private static final String REPAIR = "repair-time --clocks-are-correct";

  @Test
  void repairKeepsEveryRowAndRestoresExpiryLoadsAndLinks(@TempDir Path directory) throws Exception {
    FixtureArchive.unpack(FIXTURE, directory.resolve("data"));
    try (var pair = new FixturePair(directory)) {
      pair.open();
      List<String> expectedRows = pair.waitForRows("status", 7);
      pair.runCommand("put recent id=1 at=" + Instant.now().truncatedTo(ChronoUnit.SECONDS));
      assertThat(pair.runCommand("export recent").out()).isEmpty();
      assertThat(pair.tryCommand("client", "repair-time").requireStatus(ExitStatus.FAILED).out())
          .contains("FUTURE_STREAM_TIME", "partition=0", "partition=1", "Nothing was changed");

      pair.runCommand(REPAIR);
      pair.runOnThird(REPAIR);

      assertThat(pair.runCommand("repair-time").out()).contains("No partition");
      assertThat(pair.waitForRows("status", 7)).containsExactlyInAnyOrderElementsOf(expectedRows);
      assertThat(pair.runCommand("export recent").out().lines()).hasSize(1);
      Path file = Files.writeString(directory.resolve("rows.csv"), "id,state\n1,new\n5,new\n");
      pair.runCommand("load status", file.toString());
      pair.runCommand("put status id=2 state=new");
      pair.runOnThird("put status id=6 state=new");
      assertThat(
              Polling.fetchUntil(
                  FixturePair.TIMEOUT,
                  () -> pair.runCommand("export status").out().lines().toList(),
                  rows -> rows.contains(formatNewRow(6))))
          .contains(formatNewRow(1), formatNewRow(2), formatNewRow(5), formatNewRow(6));
      pair.runCommand("switchover --to west --max-pause 1m");
      pair.runCommand("verify");
    }
  }

  @Test
  void repairRestoresRowsThatOnlyOneReplicaHasKept(@TempDir Path directory) throws Exception {
    FixtureArchive.unpack(FIXTURE, directory.resolve("data"));
    try (var pair = new FixturePair(directory)) {
      pair.open();
      Table table;
      try (var session =
          new PairSession(ClientConfig.read(pair.getClientFile("client")), FixturePair.TIMEOUT)) {
        table = session.getView().catalog().getTable("recent");
      }
      Instant time = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      for (String cluster : FixturePair.CLUSTERS) {
        pair.stopCluster(cluster);
        RowStoreEdits.insertRow(
            directory.resolve("data", cluster + "-1"),
            2,
            table,
            Map.of("id", 10 + FixturePair.CLUSTERS.indexOf(cluster), "at", time));
        pair.startCluster(cluster);
      }
      pair.waitUntilHealthy();

      assertThat(pair.runCommand(REPAIR).out()).contains("Restored 2 rows");

      pair.runCommand("verify");
      for (String cluster : FixturePair.CLUSTERS) {
        assertThat(pair.runCommand("export recent --cluster=" + cluster).out().lines())
            .containsExactlyInAnyOrder(
                "{\"id\":10,\"at\":\"%s\"}".formatted(time),
                "{\"id\":11,\"at\":\"%s\"}".formatted(time));
      }
      assertThat(pair.runCommand(REPAIR).out()).contains("Restored 0 rows");
    }
  }

  private static String formatNewRow(int id) {
    return "{\"id\":%d,\"state\":\"new\"}".formatted(id);
  }
}
