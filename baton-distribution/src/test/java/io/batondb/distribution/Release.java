package io.batondb.distribution;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The tarball, unpacked in {@code home}. Programs run in the parent of that directory. */
record Release(Path home) {
  static Release unpack(Path directory) throws IOException, InterruptedException {
    var release = new Release(Files.createDirectory(directory.resolve("batondb")));
    String tarball = System.getProperty("batondb.tarball");
    Program.start("tar", release.createCommand("tar -C batondb --strip-components=1 -xzf", tarball))
        .waitForExit(0);
    return release;
  }

  Path getWorkingDirectory() {
    return home.getParent();
  }

  /** Splits {@code commandLine} at spaces, and passes {@code arguments} as they are. */
  ProcessBuilder createCommand(String commandLine, String... arguments) {
    var builder =
        new ProcessBuilder(
                Stream.concat(Stream.of(commandLine.split(" ")), Stream.of(arguments))
                    .toArray(String[]::new))
            .directory(getWorkingDirectory().toFile());
    builder.environment().put("BATON_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("BATON_JAVA_OPTIONS", "-Xmx384m -XX:TieredStopAtLevel=1");
    builder.environment().put("BATON_CONFIG", "etc/client.yaml");
    return builder;
  }

  Program startBaton(String commandLine, String... arguments) throws IOException {
    return Program.start(
        commandLine.split(" ", 2)[0], createCommand("batondb/bin/baton " + commandLine, arguments));
  }

  /** Runs a command that must succeed, and returns its output. */
  String runBaton(String commandLine, String... arguments)
      throws IOException, InterruptedException {
    return startBaton(commandLine, arguments).waitForExit(0);
  }
}
