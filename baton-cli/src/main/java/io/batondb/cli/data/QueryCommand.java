package io.batondb.cli.data;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.format.TextFormat;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton query}. */
@Command(name = "query", description = "Prints the rows of one partition key, in sort key order.")
public final class QueryCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(index = "1", paramLabel = "PARTITION_KEY")
  String partitionKey = "";

  @Option(
      names = "--from",
      paramLabel = "VALUE",
      description = "The lowest sort key, inclusive. Repeat it for further sort key columns.")
  List<String> fromInclusive = new ArrayList<>();

  @Option(
      names = "--to",
      paramLabel = "VALUE",
      description = "The highest sort key, exclusive. Repeat it for further sort key columns.")
  List<String> toExclusive = new ArrayList<>();

  @Option(names = "--reverse", description = "Prints in descending order.")
  boolean reverse;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most rows to print. Default: all.")
  long limit = Long.MAX_VALUE;

  @Mixin FormatOption formatOption = new FormatOption();
  @Mixin ConsistencyOptions consistency = new ConsistencyOptions();
  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(limit > 0, "--limit %d must be positive".formatted(limit));
    TextFormat format = formatOption.getFormat(output);
    try (PairSession session = connection.openSession()) {
      RowCodec codec = session.resolveTable(table).codec();
      KeyRange range = parseRange(codec.getKeyColumns());
      Page page = readPage(session, range, limit, null);
      var printer = new RowPrinter(output, codec.getSchema(), format);
      printer.printRows(page.rows());
      for (long remaining = limit - page.rows().size();
          remaining > 0 && page.nextPageToken() != null;
          remaining -= page.rows().size()) {
        page = readPage(session, range, remaining, page.nextPageToken());
        printer.printRows(page.rows());
      }
      printer.printFooter();
    }
    return ExitStatus.OK;
  }

  private KeyRange parseRange(List<Column> keyColumns) {
    List<Column> sortColumns = keyColumns.subList(1, keyColumns.size());
    return new KeyRange(
        RowArguments.parseKeyValues(keyColumns, List.of(partitionKey)).getFirst(),
        RowArguments.parseKeyValues(sortColumns, fromInclusive),
        RowArguments.parseKeyValues(sortColumns, toExclusive),
        reverse);
  }

  private Page readPage(
      PairSession session, KeyRange range, long maxRowCount, @Nullable String pageToken)
      throws InterruptedException {
    ReadOptions options =
        consistency
            .createReadOptions()
            .withLimit((int) Math.min(maxRowCount, Limits.MAX_PAGE_ROWS))
            .withPageToken(pageToken);
    return session.call(client -> client.query(table, range, options));
  }
}
