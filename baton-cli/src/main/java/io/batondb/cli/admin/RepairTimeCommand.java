package io.batondb.cli.admin;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.cli.verify.Verifier;
import io.batondb.cli.verify.VerifyReport;
import io.batondb.client.ClientCore;
import io.batondb.producer.Destination;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton repair-time}. */
@Command(
    name = "repair-time",
    description = "Brings partitions whose time is in the future back to the present.")
public final class RepairTimeCommand implements Subcommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--clocks-are-correct",
      description = "Confirms the repair. Without it, the command lists the partitions.")
  boolean confirmed;

  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /** {@code restoredRowCount} counts the rows that only some replicas had reclaimed. */
  record Result(boolean repaired, List<Problem> problems, long restoredRowCount) {}

  @Override
  public Integer call() throws InterruptedException {
    try (var session = new PairSession(config.readConfig(), PairSession.DEFAULT_TIMEOUT)) {
      PairStatus status = session.getStatus();
      output.printHeading("Pair " + status.pairName());
      List<Problem> problems =
          status.problems().stream()
              .filter(problem -> problem.kind() == Problem.Kind.FUTURE_STREAM_TIME)
              .flatMap(Problem::splitByPartition)
              .toList();
      return confirmed ? repairPartitions(session, problems) : listPartitions(problems);
    }
  }

  private int listPartitions(List<Problem> problems) {
    problems.forEach(problem -> output.printHeading(problem.describe()));
    output.printResult(
        new Result(false, problems, 0),
        problems.isEmpty()
            ? "No partition reports a time in the future."
            : "Nothing was changed. If the servers' clocks are correct now, add --clocks-are-correct.");
    return problems.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private int repairPartitions(PairSession session, List<Problem> problems)
      throws InterruptedException {
    if (!problems.isEmpty()) {
      repairLoads(session);
    }
    waitForLeaders(session);
    repairFeedStarts(session);
    // Each replica has reclaimed other rows under the wrong time.
    List<Table> tables =
        session.call(ClientCore::listTables).stream()
            .filter(table -> table.schema().ttl() != null || table.ttlChanges() != null)
            .toList();
    VerifyReport report = new Verifier(session, null, output::printProgress).restoreTables(tables);
    report.errors().forEach(output::printProgress);
    boolean repaired = report.errors().isEmpty();
    output.printResult(
        new Result(repaired, problems, report.differenceCount()),
        "No partition's time is in the future. Restored %d rows that only some replicas had.%s"
            .formatted(
                report.differenceCount(),
                repaired ? "" : " Not every replica was compared: run the command again."));
    return repaired ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private void repairLoads(PairSession session) throws InterruptedException {
    while (true) {
      LoadRecord load =
          session
              .call(
                  Destination.ANY_SERVER,
                  new AdminRequest.RepairLoads(),
                  AdminRequest.LoadRepairStep.class)
              .endedLoad();
      if (load == null) {
        return;
      }
      if (load.cancelled()) {
        output.printProgress(
            "Cancelled load=%s, whose version is in the future. Run it again with another id."
                .formatted(load.loadId()));
      }
    }
  }

  /** Once a start from fast clocks had come, replicas without the earlier changes would serve. */
  private void repairFeedStarts(PairSession session) throws InterruptedException {
    long nowMillis = session.getStatus().timeMillis();
    for (Table table : session.call(ClientCore::listTables)) {
      if (table.hasFutureFeedStart(nowMillis)) {
        // Setting the same retention discards that start.
        session.call(
            client -> client.setChangeRetention(table.name(), table.schema().changeRetention()));
      }
    }
  }

  /** Starts the repair of each partition that needs one, and waits until all have ended. */
  private void waitForLeaders(PairSession session) throws InterruptedException {
    List<Integer> pending =
        IntStream.range(0, session.getView().topology().partitionCount()).boxed().toList();
    while (true) {
      var repairing = new ArrayList<Integer>();
      for (int partition : pending) {
        var request = new TimeRepairRequest(partition);
        if (session
            .call(Destination.OWNER_LEADER, request, TimeRepairRequest.Response.class)
            .repairing()) {
          repairing.add(partition);
        }
      }
      if (repairing.isEmpty()) {
        return;
      }
      output.printProgress("Repairing %d partitions".formatted(repairing.size()));
      pending = repairing;
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
