package io.batondb.cli;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --json} mixin, and a command's output: results on stdout, progress on stderr. */
public final class OutputOptions {
  @Option(names = "--json", description = "Prints one JSON value on stdout.")
  boolean json;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  public boolean isJson() {
    return json;
  }

  /** Prints {@code jsonValue} on one line under {@code --json}, else {@code text}. */
  public void printResult(Object jsonValue, String text) {
    getOut().println(json ? Json.MAPPER.writeValueAsString(jsonValue) : text.stripTrailing());
  }

  public void printProgress(String text) {
    command.commandLine().getErr().println(text);
  }

  public PrintWriter getOut() {
    return command.commandLine().getOut();
  }

  /** Ends the command with {@link ExitStatus#WRONG_USAGE} unless {@code valid}. */
  public void requireUsage(boolean valid, String message) {
    if (!valid) {
      throw new ParameterException(command.commandLine(), message);
    }
  }

  /** Prints a line that precedes the result: on stdout, or on stderr under {@code --json}. */
  public void printHeading(String text) {
    (json ? command.commandLine().getErr() : getOut()).println(text);
  }

  /**
   * Returns the result of {@code parser}, whose {@link BatonException} gives {@link
   * ExitStatus#WRONG_USAGE}.
   */
  public <T> T parseUsage(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (BatonException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
  }
}
