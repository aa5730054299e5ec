package io.batondb.cli.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A process of the operating system. A pid alone is not enough, because pids are reused.
 *
 * @param startTime opaque; on Linux it counts from the boot, so a step of the wall clock does not
 *     change it
 */
public record ProcessIdentity(long pid, String startTime) {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  // Indexes into /proc/PID/stat, counted from the field after the command name.
  private static final int STATE_FIELD = 0;
  private static final int THREAD_COUNT_FIELD = 17;
  private static final int START_TIME_FIELD = 19;

  /** Returns the process that has {@code pid} now, unless it has exited. */
  public static Optional<ProcessIdentity> find(long pid) {
    Optional<String> startTime =
        Files.exists(BOOT_ID_FILE)
            ? readStatFields(pid)
                .filter(fields -> !hasExited(fields))
                .flatMap(fields ->
                    readText(BOOT_ID_FILE)
                        .map(bootId -> bootId + "/" + fields.get(START_TIME_FIELD)))
            : ProcessHandle.of(pid)
                .flatMap(handle -> handle.info().startInstant())
                .map(Instant::toString);
    return startTime.map(time -> new ProcessIdentity(pid, time));
  }

  boolean isAlive() {
    return find(pid).filter(this::equals).isPresent();
  }

  /** Returns whether the process is stopped by a signal; always false without {@code /proc}. */
  boolean isPaused() {
    return readStatFields(pid).filter(fields -> fields.get(STATE_FIELD).equals("T")).isPresent();
  }

  /** Sends {@code signal}, such as {@code STOP}, unless the process has exited. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    if (isAlive()) {
      Process shell =
          new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + pid)
              .redirectErrorStream(true)
              .start();
      String output = new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (shell.waitFor() != 0 && isAlive()) {
        throw new IOException("cannot send signal=%s to pid=%d: %s".formatted(signal, pid, output));
      }
    }
  }

  /**
   * A container may have no process that reaps zombies. A zombie with further threads still holds
   * its ports.
   */
  private static boolean hasExited(List<String> fields) {
    return List.of("Z", "X").contains(fields.get(STATE_FIELD))
        && Integer.parseInt(fields.get(THREAD_COUNT_FIELD)) <= 1;
  }

  private static Optional<List<String>> readStatFields(long pid) {
    return readText(Path.of("/proc/" + pid + "/stat"))
        .map(line -> List.of(line.substring(line.lastIndexOf(')') + 2).split(" ")));
  }

  private static Optional<String> readText(Path file) {
    try {
      return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1).strip())
          .filter(text -> !text.isEmpty());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
