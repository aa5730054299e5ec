package io.batondb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.main.Main;
import io.batondb.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong usage and bad files are reported before anything is started or dialed. */
final class UsageTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          frobnicate | frobnicate
          local | Missing required subcommand
          local up --dir DIR/new --servers 0 | servers=0
          local up --dir DIR/new --partitions 12 | partitions=12
          local up --dir DIR/new --base-port 70000 | base-port=70000
          local up --dir DIR/new --rtt 70 | is not a duration
          local link east east --dir DIR | two different sites
          local link east north --dir DIR | north
          local link east west --cut --heal --dir DIR | --cut and --heal
          local link east west --bandwidth 0mbit --dir DIR | 0mbit
          local link east west --bandwidth 100MB --dir DIR | 100MB
          local start --dir DIR | NAME
          switchover --config DIR/none | either --to CLUSTER or --abort
          switchover --config DIR/none --to west --abort | either --to CLUSTER or --abort
          switchover --config DIR/none --abort --now | --abort excludes
          switchover --config DIR/none --to west --max-pause 0s | minimum of 1ms
          table create t --config DIR/none --columns a:varchar --partition-key a | a:varchar
          table create t --config DIR/none --columns a:text --partition-key missing | missing
          table create t --config DIR/none --columns twice:text,twice:text --partition-key twice | twice
          table create a/b --config DIR/none --columns a:text --partition-key a | a/b
          table drop t --config DIR/none | --confirm
          table drop t --config DIR/none --confirm other | other
          put t --config DIR/none | COLUMN=VALUE
          query t k --config DIR/none --limit 0 | --limit 0
          export t --config DIR/none --format xml | xml
          export t --config DIR/none --format csv --json | --json excludes --format csv
          verify --config DIR/none --rate 0 | --rate 0
          init | either --role-store FILE or --config FILE
          init --config DIR/none --expected-size lots | lots
          server | --config
          """)
  void wrongUsageNamesTheCause(String commandLine, String expectedCause) {
    assertThat(runCommand(commandLine)).isEqualTo(ExitStatus.WRONG_USAGE);
    assertThat(err.toString()).contains(expectedCause).doesNotContain("Exception");
    assertThat(out.toString()).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          status --config DIR/none | DIR/none does not exist
          status --config DIR/bad.yaml | DIR/bad.yaml
          server --config DIR/bad.yaml | DIR/bad.yaml
          role-store --config DIR/none | DIR/none
          init --config DIR/bad.yaml | DIR/bad.yaml
          local ps --dir DIR | DIR holds no local deployment
          local up --dir DIR/bad.yaml | DIR/bad.yaml: file exists
          """)
  void badFileIsNamedOnOneLine(String commandLine, String expectedCause) throws IOException {
    Files.writeString(directory.resolve("bad.yaml"), "seeds: [\n");
    assertThat(runCommand(commandLine)).isEqualTo(ExitStatus.FAILED);
    assertThat(err.toString().lines().filter(line -> !line.startsWith("Starting")))
        .singleElement()
        .asString()
        .contains(expectedCause.replace("DIR", directory.toString()));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"1GB, 16", "2TB, 64", "30TB, 1024", "900PB, 4096"})
  void initProposesPartitionCountFromSize(String size, int expectedCount) throws IOException {
    Files.writeString(
        directory.resolve("pair.yaml"),
        """
        name: orders
        active: east
        roleStore: {members: ["127.0.0.1:14000"], rootPath: /baton}
        servers:
          - {name: east-1, cluster: east, address: "127.0.0.1:14001", httpAddress: "127.0.0.1:14002"}
        """);
    assertThat(runCommand("init --config DIR/pair.yaml --dry-run --json --expected-size " + size))
        .isEqualTo(ExitStatus.OK);
    assertThat(Json.MAPPER.readTree(out.toString()).get("partitionCount").asInt())
        .isEqualTo(expectedCount);
  }

  @Test
  void formattedDurationParsesToItself() {
    var random = new Random(1);
    for (int count = 0; count < 10_000; count++) {
      Duration duration =
          Duration.of(
              random.nextInt(1000),
              List.of(ChronoUnit.MICROS, ChronoUnit.MILLIS, ChronoUnit.MINUTES, ChronoUnit.DAYS)
                  .get(random.nextInt(4)));
      assertThat(Durations.parse(Durations.format(duration))).isEqualTo(duration);
    }
  }

  private int runCommand(String commandLine) {
    String[] arguments =
        Stream.of(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    return Main.execute(new PrintWriter(out), new PrintWriter(err), arguments);
  }
}
