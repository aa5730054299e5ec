package io.batondb.verification.drivers;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** A program like {@link DriverWriter}, in a process of its own. */
final class WriterProcess implements AutoCloseable {
  private static final Path SOURCE_DIRECTORY = Path.of("src/test/drivers").toAbsolutePath();
  private static final String WRITTEN_PREFIX = "written ";

  enum Language {
    JAVA,
    PYTHON,
    NODE,
    GO
  }

  private final String name;
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;

  WriterProcess(Language language, String name, String cqlAddress, Path outputDirectory)
      throws IOException {
    this.name = name;
    outputFile = outputDirectory.resolve(name + ".out");
    errorFile = outputDirectory.resolve(name + ".err");
    Address address = Address.parse("cqlAddress", cqlAddress);
    var command = new ArrayList<>(createCommand(language));
    command.addAll(List.of(address.host(), Integer.toString(address.port()), name));
    var builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().put("NODE_PATH", getInstalledPath("node_modules"));
    process = builder.start();
  }

  /** Returns a path in the directory that {@code src/test/drivers/install} has filled. */
  static String getInstalledPath(String relativePath) {
    String directory =
        Objects.requireNonNull(System.getenv("BATON_DRIVERS"), "BATON_DRIVERS is not set");
    return Path.of(directory, relativePath).toString();
  }

  private static List<String> createCommand(Language language) {
    return switch (language) {
      case JAVA ->
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xmx256m",
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              "-cp",
              System.getProperty("java.class.path"),
              DriverWriter.class.getName());
      case PYTHON ->
          List.of(
              getInstalledPath("conda/bin/python"),
              SOURCE_DIRECTORY.resolve("writer.py").toString());
      case NODE ->
          List.of(getInstalledPath("node"), SOURCE_DIRECTORY.resolve("writer.js").toString());
      case GO -> List.of(getInstalledPath("go-writer"));
    };
  }

  /** Returns {@code WRITER NUMBER} for each acknowledged row, and fails if any write has failed. */
  List<String> listWrittenRows() throws IOException {
    String output = Files.readString(outputFile);
    List<String> lines = output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
    assertThat(lines.stream().filter(line -> !line.startsWith(WRITTEN_PREFIX)).limit(10))
        .as("failures of writer=%s", name)
        .isEmpty();
    assertThat(process.isAlive() || process.exitValue() == 0)
        .as("writer=%s runs: %s", name, Files.readString(errorFile))
        .isTrue();
    return lines.stream().map(line -> line.substring(WRITTEN_PREFIX.length())).toList();
  }

  void stopWriting() throws IOException, InterruptedException {
    process.getOutputStream().close();
    assertThat(process.waitFor(1, TimeUnit.MINUTES)).as("writer=%s has ended", name).isTrue();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
