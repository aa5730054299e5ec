package io.batondb.cli.verify;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Subcommand;
import io.batondb.client.ClientCore;
import io.batondb.format.RowJson;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton verify}. */
@Command(
    name = "verify",
    description = "Compares the rows of all replicas of both clusters, while they take writes.")
public final class VerifyCommand implements Subcommand {
  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "A table to compare. Repeatable. Default: all.")
  List<String> tableNames = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "ROWS_PER_SECOND",
      description =
          "The most rows to compare in a second. Default: 110000 per server of a cluster, at least 200000.")
  @Nullable Long rowsPerSecond;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "How long to wait for a replica that lags or is down. Default: 1m.")
  Duration timeout = Duration.ofMinutes(1);

  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    output.requireUsage(
        rowsPerSecond == null || rowsPerSecond > 0,
        "--rate %d must be positive".formatted(rowsPerSecond));
    try (var session = new PairSession(config.readConfig(), timeout)) {
      var tables =
          new ArrayList<>(
              tableNames.isEmpty() ? session.call(ClientCore::listTables) : List.<Table>of());
      if (tableNames.isEmpty()) {
        session.getView().roles().lossEpochs().stream()
            .map(VerifyCommand::describeExport)
            .forEach(tables::add);
      }
      for (String name : new LinkedHashSet<>(tableNames)) {
        tables.add(session.resolveTable(name).table());
      }
      VerifyReport report =
          new Verifier(session, rowsPerSecond, output::printProgress).compareTables(tables);
      output.printResult(report, formatReport(report));
      return report.consistent() ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }

  /**
   * Returns the hidden table of the report of {@code epoch}. Its keys are shown as they are stored.
   */
  private static Table describeExport(long epoch) {
    return new Table(
        LostRow.getExportTableId(epoch),
        "(export of the loss report of epoch %d)".formatted(epoch),
        new TableSchema(
            List.of(new Column("encodedKey", ColumnType.BLOB)), "encodedKey", List.of()));
  }

  private static String formatReport(VerifyReport report) {
    var text = new StringBuilder();
    for (VerifyReport.Difference difference : report.differences()) {
      text.append(
          "Table %s, key %s, partition %d at position %d:\n"
              .formatted(
                  difference.table(),
                  RowJson.formatRow(difference.key()),
                  difference.partition(),
                  difference.position()));
      difference
          .replicas()
          .forEach((server, row) ->
              text.append("  ").append(server).append(": ").append(row).append('\n'));
    }
    report.errors().forEach(error -> text.append(error).append('\n'));
    String verdict =
        report.consistent()
            ? "All replicas are equal"
            : report.differenceCount() > 0 ? "The replicas differ" : "The comparison is incomplete";
    return text.append(
            "%s: %d differences in %d rows and tombstones of %d partitions."
                .formatted(
                    verdict, report.differenceCount(), report.rowCount(), report.partitionCount()))
        .toString();
  }
}
