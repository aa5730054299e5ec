package io.batondb.verification.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.Site;
import io.batondb.verification.process.workload.RecordedLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/** A {@code baton load} process that was paused when only some partitions had its latest chunk. */
record PausedLoader(RecordedLoad load, Path file, CommandProcess process) {
  static final int ROW_COUNT = 20_000;
  private static final int ROWS_PER_SECOND = 2000;

  /** The loader runs in the site west, so its chunks are in flight for most of the time. */
  static PausedLoader start(ProcessDeployment deployment) throws Exception {
    var load = new RecordedLoad(deployment, "paused");
    Path file = load.writeFile(ROW_COUNT, new SplittableRandom(1));
    CommandProcess process =
        new Commands(deployment, Site.WEST)
            .start(load.formatCommand(ROWS_PER_SECOND), file.toString());
    deployment.waitUntil("a chunk was saved", () -> Collections.min(load.fetchCursors()) > 1);
    deployment.waitUntil(
        "the loader was paused in mid-chunk",
        () -> {
          process.pause();
          // Lets the parts that are on the link arrive.
          Thread.sleep(Duration.ofMillis(500));
          boolean partial = Set.copyOf(load.fetchCursors()).size() > 1;
          if (!partial) {
            process.resume();
          }
          return partial;
        });
    return new PausedLoader(load, file, process);
  }

  /** Runs the same load again, to its end. */
  CommandResult runAgain(Commands commands) throws IOException {
    return commands.run(load.formatCommand(ROW_COUNT), file.toString());
  }

  /** Requires {@code result} to report the whole load, records that, and returns the report. */
  JsonNode acknowledge(CommandResult result) throws InterruptedException {
    JsonNode report = result.requireStatus(ExitStatus.OK).parseJson();
    assertThat(report.path("rowCount").asInt()).isEqualTo(ROW_COUNT);
    load.acknowledgeRows();
    assertThat(load.fetchCursors()).containsOnly(report.path("chunkCount").asLong() + 1);
    return report;
  }
}
