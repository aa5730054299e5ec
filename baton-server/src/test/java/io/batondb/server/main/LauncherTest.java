package io.batondb.server.main;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/baton} with a script in place of the JVM. */
class LauncherTest {
  @TempDir Path directory;

  @Test
  void serverGetsTheSameArenaLimitAsUnderLocalUp() throws Exception {
    Path bin = Files.createDirectory(directory.resolve("bin"));
    Path launcher = Files.copy(Path.of("../bin/baton"), bin.resolve("baton"));
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java = Files.writeString(bin.resolve("java"), "#!/bin/sh\nenv\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    var builder =
        new ProcessBuilder("bash", launcher.toString(), "server").redirectErrorStream(true);
    builder.environment().put("BATON_JAVA_HOME", directory.toString());
    builder.environment().keySet().removeAll(NodeJvmOptions.DEFAULT_ENVIRONMENT.keySet());

    String output =
        new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(output.lines())
        .contains("MALLOC_ARENA_MAX=" + NodeJvmOptions.DEFAULT_ENVIRONMENT.get("MALLOC_ARENA_MAX"));
  }
}
