package io.batondb.cli.data;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.cli.TableScan;
import io.batondb.client.TableHandle;
import io.batondb.format.TextFormat;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton export}. It holds one page for each partition that it is reading. */
@Command(name = "export", description = "Prints every row of a table, in no particular order.")
public final class ExportCommand implements Subcommand {

  @Parameters(paramLabel = "TABLE")
  String tableName = "";

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER",
      description = "The cluster to read. A Standby may lack recent writes. Default: the Active.")
  @Nullable String cluster;

  @Mixin FormatOption formatOption = new FormatOption();
  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    TextFormat format = formatOption.getFormat(output);
    try (PairSession session = connection.openSession()) {
      Set<String> clusters = session.getView().roles().roles().keySet();
      output.requireUsage(
          cluster == null || clusters.contains(cluster),
          "--cluster %s is not one of the clusters %s"
              .formatted(Diagnostics.describeValue(cluster), clusters));
      TableHandle table = session.resolveTable(tableName);
      var printer = new RowPrinter(output, table.table().schema(), format);
      new TableScan(session, table, cluster).readAll(rows -> printRows(table, rows, printer));
      printer.printFooter();
    }
    return ExitStatus.OK;
  }

  private static void printRows(TableHandle table, RowBlock block, RowPrinter printer)
      throws IOException {
    var rows = new ArrayList<Map<String, @Nullable Object>>(block.rowCount());
    for (RowBlock.Reader reader = block.createReader(); reader.advance(); ) {
      rows.add(table.codec().decodeRow(block.data(), reader));
    }
    printer.printRows(rows);
  }
}
