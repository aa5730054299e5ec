package io.batondb.server.main;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link ClassArchive} of a running server with a second JVM, which runs none of the
 * server's code. A failure only leaves the next start slower.
 */
final class ClassArchiveWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClassArchiveWriter.class);

  /** By then the server has caught up, and has loaded the classes of its ordinary work. */
  static final Duration DEFAULT_DELAY = Duration.ofMinutes(10);

  private static final String DELAY_PROPERTY = "batondb.classArchiveDelaySeconds";
  private static final Path NICE_PATH = Path.of("/usr/bin/nice");

  /** The options and flags in which an archive must match the JVM that uses it. */
  private static final Pattern MODULE_OPTION =
      Pattern.compile("--(add-opens|add-exports|add-modules|enable-native-access)=.*");

  private static final List<String> LAYOUT_FLAGS =
      List.of("UseCompressedOops", "UseCompactObjectHeaders");

  private ClassArchiveWriter() {}

  /** Starts the thread that waits and writes, if this JVM records its classes. */
  static void startIfRecording() {
    String archive = System.getProperty(ClassArchive.ARCHIVE_PROPERTY);
    if (archive == null) {
      return;
    }
    Thread.ofPlatform()
        .name("class-archive")
        .daemon()
        .start(() -> {
          try {
            Thread.sleep(
                Duration.ofSeconds(Long.getLong(DELAY_PROPERTY, DEFAULT_DELAY.toSeconds())));
            writeArchive(Path.of(archive));
            LOGGER.info("wrote classArchive={}, which shortens the next start", archive);
          } catch (IOException | InterruptedException e) {
            LOGGER.warn("cannot write classArchive={}: {}", archive, e.toString());
          }
        });
  }

  private static void writeArchive(Path archive) throws IOException, InterruptedException {
    List<String> jvmOptions = ManagementFactory.getRuntimeMXBean().getInputArguments();
    Path classList =
        jvmOptions.stream()
            .filter(option -> option.startsWith(ClassArchive.CLASS_LIST_OPTION))
            .map(option -> Path.of(option.substring(ClassArchive.CLASS_LIST_OPTION.length())))
            .findFirst()
            .orElseThrow(() -> new IOException("no option " + ClassArchive.CLASS_LIST_OPTION));
    Path partial = Path.of(classList + ".partial");
    try {
      var builder =
          new ProcessBuilder(createCommand(jvmOptions, classList, partial))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD);
      // These could give the second JVM the server's heap or ports.
      builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
      int exitStatus = builder.start().waitFor();
      if (exitStatus != 0) {
        throw new IOException("java -Xshare:dump has ended with exitStatus=" + exitStatus);
      }
      try (FileChannel file = FileChannel.open(partial)) {
        file.force(true);
      }
      Files.move(partial, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
      Files.deleteIfExists(classList);
    }
  }

  private static List<String> createCommand(List<String> jvmOptions, Path classList, Path output) {
    var command = new ArrayList<String>();
    if (Files.isExecutable(NICE_PATH)) {
      command.addAll(List.of(NICE_PATH.toString(), "-n", "19"));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    jvmOptions.stream().filter(MODULE_OPTION.asMatchPredicate()).forEach(command::add);
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (String flag : LAYOUT_FLAGS) {
      command.add(
          (Boolean.parseBoolean(flags.getVMOption(flag).getValue()) ? "-XX:+" : "-XX:-") + flag);
    }
    command.addAll(
        List.of(
            "-Xmx256m",
            "-XX:+UseG1GC",
            "-Xshare:dump",
            "-XX:SharedClassListFile=" + classList,
            "-XX:SharedArchiveFile=" + output,
            "-cp",
            System.getProperty("java.class.path")));
    return command;
  }
}
