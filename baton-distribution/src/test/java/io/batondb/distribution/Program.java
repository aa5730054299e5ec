package io.batondb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.Polling;
import io.batondb.cli.local.ProcessIdentity;
import io.batondb.cli.local.ProcessWatchdog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;

/** A child process whose standard output and error go to {@code outputFile}. */
record Program(Process process, Path outputFile) implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Starts {@code builder}, with its output in a new file in its working directory. */
  static Program start(String name, ProcessBuilder builder) throws IOException {
    Path outputFile = Files.createTempFile(builder.directory().toPath(), name + "-", ".log");
    Process process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    ProcessWatchdog.killOnExit(process);
    return new Program(process, outputFile);
  }

  void writeInput(String text) throws IOException {
    process.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    process.getOutputStream().flush();
  }

  String readOutput() throws IOException {
    return new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8);
  }

  /** Waits until the output contains a match of {@code regex}. */
  void waitForOutput(String regex) throws IOException, InterruptedException {
    Pattern pattern = Pattern.compile(regex);
    Polling.waitUntil(TIMEOUT, () -> !process.isAlive() || pattern.matcher(readOutput()).find());
    assertThat(readOutput()).containsPattern(pattern);
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    ProcessIdentity.find(process.pid()).orElseThrow().sendSignal(signal);
  }

  /** Closes the standard input, requires {@code expectedStatus}, and returns the output. */
  String waitForExit(int expectedStatus) throws IOException, InterruptedException {
    try (this) {
      process.getOutputStream().close();
      assertThat(process.waitFor(TIMEOUT)).as("the process of %s ends", outputFile).isTrue();
      assertThat(process.exitValue())
          .as("exit status after %s", readOutput())
          .isEqualTo(expectedStatus);
      return readOutput();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
