package io.batondb.verification.process;

import io.batondb.cli.local.ProcessIdentity;
import io.batondb.cli.local.ProcessWatchdog;
import io.batondb.cli.main.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code baton} command in a process of its own, which can be paused or killed. */
public final class CommandProcess implements AutoCloseable {
  private final Process process;
  private final Path outFile;
  private final Path errFile;

  /** Starts the command. Its output goes to new files in {@code directory}. */
  CommandProcess(Path directory, List<String> arguments) throws IOException {
    outFile = Files.createTempFile(directory, arguments.getFirst() + "-", ".out");
    errFile = outFile.resolveSibling(outFile.getFileName() + ".log");
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ProcessDeployment.DEFAULT_SETTINGS.jvmOptions());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(arguments);
    process =
        new ProcessBuilder(command)
            .redirectOutput(outFile.toFile())
            .redirectError(errFile.toFile())
            .start();
    ProcessWatchdog.killOnExit(process);
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    ProcessIdentity.find(process.pid())
        .orElseThrow(() -> new AssertionError("the command has ended; see " + errFile))
        .sendSignal(signal);
  }

  /** Sends SIGKILL, and returns when the process has exited. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  public CommandResult waitForResult() throws IOException, InterruptedException {
    if (!process.waitFor(ProcessDeployment.TIMEOUT)) {
      throw new AssertionError(
          "the command did not end within timeout=%s; see %s"
              .formatted(ProcessDeployment.TIMEOUT, errFile));
    }
    return new CommandResult(
        process.exitValue(), Files.readString(outFile), Files.readString(errFile));
  }

  @Override
  public void close() {
    kill();
  }
}
