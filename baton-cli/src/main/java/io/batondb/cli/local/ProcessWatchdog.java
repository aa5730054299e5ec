package io.batondb.cli.local;

import java.io.IOException;

/**
 * Kills a child process when this JVM ends. A shutdown hook would miss SIGKILL, and a child that
 * watches its own input would miss the end while it is paused.
 */
public final class ProcessWatchdog {
  /** Only this JVM can write to the shell's input, so the input ends when this JVM does. */
  private static final String SCRIPT = "trap '' HUP INT TERM; read -r line; kill -KILL \"$0\"";

  private ProcessWatchdog() {}

  /** Starts a shell that sends SIGKILL to {@code process} if this JVM ends before it does. */
  public static void killOnExit(Process process) throws IOException {
    Process watchdog =
        new ProcessBuilder("/bin/sh", "-c", SCRIPT, Long.toString(process.pid()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    // The pid may be reused, so the watchdog must not outlive the process.
    process.onExit().thenRun(() -> watchdog.toHandle().destroyForcibly());
  }
}
