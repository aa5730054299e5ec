package io.batondb.cli.data;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SalvageLine;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.Subcommand;
import io.batondb.client.TableHandle;
import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.SalvageRequest;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.SalvagePage;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton salvage}. It reads the latest replica, and each unreadable range from the next. */
@Command(
    name = "salvage",
    description = "Exports the readable rows of a partition whose replicas are all damaged.")
public final class SalvageCommand implements Subcommand {
  private static final byte[] FIRST_KEY = new byte[Long.BYTES];

  @Parameters(paramLabel = "TABLE")
  String tableName = "";

  @Option(
      names = "--partition",
      paramLabel = "N",
      required = true,
      description = "The partition to read.")
  int partition;

  @Option(
      names = "--rows",
      paramLabel = "FILE",
      required = true,
      description =
          "Writes the rows and deletes to this new file as JSON Lines, with their versions.")
  Path rowsFile = Path.of("");

  @Mixin SessionOptions connection = new SessionOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private long rowCount;
  private long deleteCount;
  private long horizon;

  private record Copy(ServerInfo server, long position, long timeMillis) {}

  private record KeyRange(byte[] fromKey, byte @Nullable [] toKey) {
    String formatHex() {
      return HexFormat.of().formatHex(fromKey)
          + ".."
          + (toKey == null ? "" : HexFormat.of().formatHex(toKey));
    }
  }

  private record Report(
      long rowCount,
      long deleteCount,
      long position,
      String asOf,
      @Nullable String horizon,
      List<String> unreadableRanges) {
    String formatText() {
      return "Salvaged %d rows and %d deletes, with every write up to position %d at %s.\nHorizon: %s\nUnreadable key ranges: %s"
          .formatted(
              rowCount,
              deleteCount,
              position,
              asOf,
              horizon == null ? "none" : horizon,
              unreadableRanges.isEmpty() ? "none" : String.join(", ", unreadableRanges));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(
        !Files.exists(rowsFile),
        "--rows %s exists, and may be the only copy of its rows; name a new file"
            .formatted(rowsFile));
    Report report;
    try (PairSession session = connection.openSession()) {
      report = salvageRows(session, session.resolveTable(tableName));
    }
    output.printResult(report, report.formatText());
    return report.unreadableRanges().isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private Report salvageRows(PairSession session, TableHandle table)
      throws IOException, InterruptedException {
    List<Copy> copies = listCopies(session, table);
    List<KeyRange> ranges = List.of(new KeyRange(FIRST_KEY, null));
    Copy copy = copies.getFirst();
    try (Writer writer = Files.newBufferedWriter(rowsFile)) {
      for (int index = 0; index < copies.size() && !ranges.isEmpty(); index++) {
        copy = copies.get(index);
        var gaps = new ArrayList<KeyRange>();
        for (KeyRange range : ranges) {
          gaps.addAll(copyRange(session, table, copy.server(), range, writer));
        }
        ranges = gaps;
      }
    }
    // The recovery deletes the replicas, so the file becomes the only copy.
    FileTrees.syncPath(rowsFile);
    FileTrees.syncPath(Objects.requireNonNull(rowsFile.toAbsolutePath().getParent()));
    return new Report(
        rowCount,
        deleteCount,
        copy.position(),
        Instant.ofEpochMilli(copy.timeMillis()).toString(),
        horizon == 0 ? null : Timestamps.toInstant(horizon).toString(),
        ranges.stream().map(KeyRange::formatHex).toList());
  }

  /** Returns the latest copy first. An Offline cluster may have rows that a failover has lost. */
  private List<Copy> listCopies(PairSession session, TableHandle table)
      throws InterruptedException {
    PairView view = session.getView();
    view.topology().requirePartition(partition);
    List<ServerInfo> servers =
        view.roles().roles().keySet().stream()
            .filter(cluster -> view.roles().getRole(cluster) != Role.OFFLINE)
            .flatMap(cluster -> view.topology().getReplicas(cluster, partition).stream())
            .map(serverId -> Objects.requireNonNull(view.topology().findServer(serverId)))
            .toList();
    var copies = new ArrayList<Copy>();
    for (ServerInfo server : servers) {
      try {
        SalvageRequest.Response response =
            readPage(session, table, server, new KeyRange(FIRST_KEY, FIRST_KEY));
        copies.add(new Copy(server, response.position(), response.timeMillis()));
      } catch (BatonException failure) {
        output.printProgress(
            "server=%s offers no rows: %s".formatted(server.name(), failure.getMessage()));
      }
    }
    if (copies.isEmpty()) {
      throw BatonException.conflict(
          "no server offers rows of partition=%d; start one that has them", partition);
    }
    copies.sort(Comparator.comparingLong(Copy::position).reversed());
    return copies;
  }

  /**
   * Writes the rows that {@code server} can read in {@code range}, and returns the other ranges.
   */
  private List<KeyRange> copyRange(
      PairSession session, TableHandle table, ServerInfo server, KeyRange range, Writer writer)
      throws IOException, InterruptedException {
    var gaps = new ArrayList<KeyRange>();
    for (byte[] key = range.fromKey(); key != null; ) {
      SalvageRequest.Response response =
          readPage(session, table, server, new KeyRange(key, range.toKey()));
      SalvagePage page = response.page();
      horizon = Math.max(horizon, response.horizon());
      for (RowBlock.Reader row = page.rows().createReader(); row.advance(); ) {
        var line =
            new SalvageLine(row.copyKey(), row.copyValue(), row.getVersion(RowBlock.NO_VERSION));
        writer.append(line.format(table.codec())).append('\n');
        rowCount += row.isDelete() ? 0 : 1;
        deleteCount += row.isDelete() ? 1 : 0;
      }
      key = page.nextKey();
      if (page.gapKey() != null) {
        gaps.add(new KeyRange(page.gapKey(), key == null ? range.toKey() : key));
      }
    }
    return gaps;
  }

  private SalvageRequest.Response readPage(
      PairSession session, TableHandle table, ServerInfo server, KeyRange range)
      throws InterruptedException {
    return session.call(
        new Destination.Server(server.id()),
        new SalvageRequest(partition, table.table().id(), range.fromKey(), range.toKey()),
        SalvageRequest.Response.class);
  }
}
