package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.local.Site;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.verification.process.workload.RecordingClient;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Switchovers under load, with and without replication lag. */
class SwitchoverProcessTest extends ProcessTestBase {
  private static final Duration LAG = Duration.ofSeconds(40);

  @Test
  @Tag("short-run")
  void tenAlternatingSwitchoversUnderLoadLoseNothingAndShowNoError() throws Exception {
    workloads.startAllPaths();
    var pausesMillis = new ArrayList<Long>();
    for (int count = 1; count <= 10; count++) {
      RoleChange change = switchOver(count % 2 == 1 ? WEST : EAST);
      assertThat(change.epoch()).isEqualTo(count + 1);
      pausesMillis.add(change.pauseMillis());
      workloads.waitForProgress();
    }
    finishAndAudit();
    System.out.println("ten switchovers under load: pauseMillis=" + pausesMillis);
  }

  @Test
  void laggingStandbyCatchesUpWhileWritesFlowAndThenPausesBriefly() throws Exception {
    workloads.startAllPaths();
    lag.build(Site.EAST, LAG);

    // The default --max-pause of 10 s is far below the lag, so an early fence would roll back.
    CommandProcess switchover = commands.start("switchover --to west");
    waitForCatchUp();
    workloads.waitForClientWrites(20);
    PairStatus status = deployment.waitForStatus("the lag was known", s -> s.lagMillis() != null);
    assertThat(status.getCluster(EAST).role()).isEqualTo(Role.ACTIVE);
    assertThat(status.lagMillis()).isGreaterThan(LAG.toMillis() / 2);
    lag.release();

    RoleChange change = requireCompleted(switchover.waitForResult(), WEST);
    assertThat(change.epoch()).isEqualTo(2);
    finishAndAudit();
    System.out.printf(
        "switchover at lagMillis=%d: pauseMillis=%d%n", status.lagMillis(), change.pauseMillis());
  }

  @Test
  void immediateSwitchoverRollsBackOrWaitsForTheTrueWatermark() throws Exception {
    workloads.startAllPaths();
    lag.build(Site.EAST, LAG);
    var client = RecordingClient.create(deployment, Site.EAST, "last-writer");

    requireRolledBack(commands.run("switchover --to west --now --max-pause 3s"), EAST);
    List<RowKey> keys =
        IntStream.range(0, 32).mapToObj(index -> new RowKey("last-" + index, 0)).toList();
    List<String> expectedValues = keys.stream().map(key -> client.put(key).getValue()).toList();

    CommandProcess switchover = commands.start("switchover --to west --now --max-pause 10m");
    waitForDrain();
    Thread.sleep(Duration.ofSeconds(3));
    assertThat(deployment.getSession().getStatus().getCluster(WEST).role()).isEqualTo(Role.STANDBY);
    lag.release();

    assertThat(requireCompleted(switchover.waitForResult(), WEST).epoch()).isEqualTo(3);
    assertThat(keys.stream().map(key -> client.readValue(key, ReadOptions.STRONG)))
        .containsExactlyElementsOf(expectedValues);
    finishAndAudit();
  }
}
