package io.batondb.cli.local;

import io.batondb.cli.Durations;
import io.batondb.cli.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Processes that are started or stopped concurrently. */
record ProcessGroup(List<LocalProcess> processes) {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);

  ProcessGroup select(Predicate<LocalProcess> predicate) {
    return new ProcessGroup(processes.stream().filter(predicate).toList());
  }

  ProcessGroup selectRunning(boolean running) throws IOException {
    var selected = new ArrayList<LocalProcess>();
    for (LocalProcess process : processes) {
      if (process.isRunning() == running) {
        selected.add(process);
      }
    }
    return new ProcessGroup(selected);
  }

  List<String> getNames() {
    return processes.stream().map(LocalProcess::getName).toList();
  }

  void requireFreePorts() throws IOException {
    for (LocalProcess process : processes) {
      process.requireFreePorts();
    }
  }

  void requireRunning() throws IOException {
    for (LocalProcess process : processes) {
      process.requireRunning();
    }
  }

  /** Launches the processes, servers last because they need the others. */
  void launch(LocalSettings settings, boolean detached) throws IOException {
    JvmSizing sizing = JvmSizing.measureMachine();
    for (LocalProcess process :
        processes.stream()
            .sorted(Comparator.comparing(LocalProcess::getKind).reversed())
            .toList()) {
      process.launch(sizing.createOptions(process.getKind(), settings), detached);
    }
  }

  void waitUntilListening() throws IOException, InterruptedException {
    var pending = new ArrayList<>(processes);
    boolean listening =
        Polling.waitUntil(
            START_TIMEOUT,
            () -> {
              pending.removeIf(LocalProcess::isListening);
              requireRunning();
              return pending.isEmpty();
            });
    if (!listening) {
      throw new IOException(
          "%s did not listen within %s; see %s"
              .formatted(
                  new ProcessGroup(pending).getNames(),
                  Durations.format(START_TIMEOUT),
                  pending.getFirst().getStatus().logFile()));
    }
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    for (LocalProcess process : processes) {
      process.sendSignal(signal);
    }
  }

  /** Ends the processes with SIGTERM, or with SIGKILL after a timeout. */
  void stop() throws IOException, InterruptedException {
    sendSignal("TERM");
    sendSignal("CONT");
    if (!waitUntilExited(STOP_TIMEOUT)) {
      kill();
    }
  }

  void kill() throws IOException, InterruptedException {
    sendSignal("KILL");
    if (!waitUntilExited(KILL_TIMEOUT)) {
      throw new IOException(
          "%s did not exit within %s of SIGKILL"
              .formatted(selectRunning(true).getNames(), Durations.format(KILL_TIMEOUT)));
    }
  }

  /**
   * Like {@link #kill}, for cleanup on a thread that may be interrupted. Keeps the interrupt
   * status.
   */
  void killUninterruptibly() throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      kill();
    } catch (InterruptedException _) {
      interrupted = true;
      killUninterruptibly();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private boolean waitUntilExited(Duration timeout) throws IOException, InterruptedException {
    return Polling.waitUntil(timeout, () -> selectRunning(true).processes.isEmpty());
  }
}
