package io.batondb.peers;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads user plus system CPU time from {@code /proc}. */
final class ProcessCpu {
  private static final long MICROS_PER_TICK = 10_000;

  private ProcessCpu() {}

  /** Sums the processes named by {@code pidDirectory/*.pid} and their children. */
  static long readServerMicros(Path pidDirectory) throws IOException {
    long micros = 0;
    try (DirectoryStream<Path> pidFiles = Files.newDirectoryStream(pidDirectory, "*.pid")) {
      for (Path pidFile : pidFiles) {
        long pid = Long.parseLong(Files.readString(pidFile).strip());
        ProcessHandle server =
            ProcessHandle.of(pid)
                .orElseThrow(() -> new IOException("server pid=" + pid + " has exited"));
        micros += readMicros(server) + server.children().mapToLong(ProcessCpu::readMicros).sum();
      }
    }
    return micros;
  }

  /** Returns utime + stime + cutime + cstime, or 0 after an exit, when the parent has that time. */
  static long readMicros(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      return Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum() * MICROS_PER_TICK;
    } catch (IOException exception) {
      return 0;
    }
  }
}
