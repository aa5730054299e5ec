package com.example.tracker;

import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * Records the scans of parcels and prints their routes. It reads one command per line from standard
 * input, and has no code for switchovers: the client follows them.
 */
public final class ParcelTracker {
  private static final String TABLE = "parcel_scans";
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel", ColumnType.TEXT),
              new Column("at", ColumnType.TIMESTAMP),
              new Column("depot", ColumnType.TEXT)),
          "parcel",
          List.of("at"));

  private final BatonClient client;

  private ParcelTracker(BatonClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 1 || arguments.length > 2) {
      System.err.println("usage: parcel-tracker HOST:PORT[,HOST:PORT...] [TLS_DIRECTORY]");
      System.exit(2);
    }
    BatonClientBuilder builder = BatonClient.builder().seeds(arguments[0].split(","));
    if (arguments.length == 2) {
      builder.tlsDirectory(Path.of(arguments[1]));
    }
    try (BatonClient client = builder.build();
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      // Only this needs the admin permission.
      if (client.listTables().stream().noneMatch(table -> table.name().equals(TABLE))) {
        client.createTable(TABLE, SCHEMA);
      }
      input.lines().forEach(new ParcelTracker(client)::runCommand);
    }
  }

  private void runCommand(String line) {
    String[] words = line.strip().split("\\s+", 3);
    if (words.length == 3 && words[0].equals("scan")) {
      recordScan(words[1], words[2]);
    } else if (words.length == 2 && words[0].equals("route")) {
      printRoute(words[1]);
    } else {
      System.err.printf("command=\"%s\" is not \"scan PARCEL DEPOT\" or \"route PARCEL\"%n", line);
    }
  }

  private void recordScan(String parcel, String depot) {
    // A timestamp in a key has microsecond precision, and the clock may be finer.
    Instant time = Instant.now().truncatedTo(ChronoUnit.MICROS);
    Receipt receipt = client.put(TABLE, Map.of("parcel", parcel, "at", time, "depot", depot));
    System.out.printf("saved %s at %s in epoch %d%n", parcel, depot, receipt.epoch());
  }

  private void printRoute(String parcel) {
    List<String> depots =
        client
            .queryAll(TABLE, KeyRange.of(parcel), ReadOptions.STRONG)
            .map(row -> (String) row.get("depot"))
            .toList();
    System.out.printf("%s: %s%n", parcel, String.join(" -> ", depots));
  }
}
