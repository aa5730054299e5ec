package io.batondb.cli.data;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.Partitions;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.client.TableHandle;
import io.batondb.format.TextFormat;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton export}. It holds one page for each partition that it is reading. */
@Command(name = "export", description = "Prints every row of a table, in no particular order.")
public final class ExportCommand implements Subcommand {
  private static final int CONCURRENCY = 16;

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
      Partitions.runConcurrently(
          table.partitionCount(),
          CONCURRENCY,
          partition -> exportPartition(session, table, partition, printer));
      printer.printFooter();
    }
    return ExitStatus.OK;
  }

  private void exportPartition(
      PairSession session, TableHandle table, int partition, RowPrinter printer)
      throws IOException, InterruptedException {
    RowPage page = readPage(session, table, partition, RowRange.ALL);
    while (true) {
      var rows = new ArrayList<Map<String, @Nullable Object>>(page.rows().rowCount());
      for (RowBlock.Reader reader = page.rows().createReader(); reader.advance(); ) {
        rows.add(table.codec().decodeRow(page.rows().data(), reader));
      }
      printer.printRows(rows);
      if (page.lastKey() == null) {
        return;
      }
      page = readPage(session, table, partition, RowRange.ALL.resumeAfter(page.lastKey()));
    }
  }

  private RowPage readPage(PairSession session, TableHandle table, int partition, RowRange range)
      throws InterruptedException {
    Function<PairView, Message> createRequest =
        view -> {
          Consistency consistency =
              cluster == null || cluster.equals(view.roles().getActive())
                  ? Consistency.STRONG
                  : Consistency.STALE;
          return new ReadRequest(
              partition,
              table.catalogVersion(),
              table.table().id(),
              consistency,
              range,
              Limits.MAX_PAGE_ROWS);
        };
    Destination destination =
        cluster == null ? Destination.OWNER_LEADER : new Destination.Leader(cluster);
    return PairSession.await(
            session.send(destination, createRequest, ReadResponse.class, session.getTimeout()))
        .page();
  }
}
