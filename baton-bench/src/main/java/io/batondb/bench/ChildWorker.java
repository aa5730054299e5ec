package io.batondb.bench;

import io.batondb.bench.load.LocalWorker;
import io.batondb.bench.load.Worker;
import io.batondb.bench.load.WorkerPlan;
import io.batondb.bench.load.WorkerResult;
import io.batondb.cli.ExitStatus;
import io.batondb.protocol.Json;
import io.batondb.server.command.Failures;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A generator in a child process. The parent sends the plan and later the start time, one line
 * each. The child answers the first with a ready line and the second with its result, and exits if
 * its standard input is closed.
 */
public final class ChildWorker implements Worker {
  private static final String READY_LINE = "ready";
  private static final String RESULT_PREFIX = "result ";

  private final WorkerPlan plan;
  private final Process process;

  ChildWorker(WorkerPlan plan) throws IOException {
    this.plan = plan;
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), ChildWorker.class.getName()));
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  @Override
  public void prepareRun() throws IOException, InterruptedException {
    exchangeLines(Json.MAPPER.writeValueAsString(plan), READY_LINE);
  }

  @Override
  public WorkerResult runWorkload(long startMillis) throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        exchangeLines(Long.toString(startMillis), RESULT_PREFIX), WorkerResult.class);
  }

  /**
   * Skips lines without {@code responsePrefix}, because the JVM writes its own warnings to standard
   * output.
   */
  private String exchangeLines(String request, String responsePrefix)
      throws IOException, InterruptedException {
    process.outputWriter(StandardCharsets.UTF_8).append(request).append('\n').flush();
    BufferedReader answers = process.inputReader(StandardCharsets.UTF_8);
    for (String line = answers.readLine(); line != null; line = answers.readLine()) {
      if (line.startsWith(responsePrefix)) {
        return line.substring(responsePrefix.length());
      }
    }
    throw new IOException(
        "the generator with processId=%d exited with status=%d"
            .formatted(plan.processId(), process.waitFor()));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  public static void main(String[] arguments) {
    var requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    var answers = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    try (var worker =
        new LocalWorker(Json.MAPPER.readValue(readLineOrExit(requests), WorkerPlan.class))) {
      worker.prepareRun();
      answers.println(READY_LINE);
      long startMillis = Long.parseLong(readLineOrExit(requests));
      Thread.ofPlatform().daemon().start(() -> readLineOrExit(requests));
      answers.println(
          RESULT_PREFIX + Json.MAPPER.writeValueAsString(worker.runWorkload(startMillis)));
    } catch (IOException | InterruptedException | RuntimeException exception) {
      System.err.println("baton: " + Failures.describe(exception));
      System.exit(ExitStatus.FAILED);
    }
  }

  private static String readLineOrExit(BufferedReader requests) {
    try {
      String line = requests.readLine();
      if (line == null) {
        Runtime.getRuntime().halt(ExitStatus.FAILED);
      }
      return String.valueOf(line);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
