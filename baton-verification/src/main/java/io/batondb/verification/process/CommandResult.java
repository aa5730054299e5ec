package io.batondb.verification.process;

import io.batondb.cli.main.Main;
import io.batondb.protocol.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The exit status and the output of a {@code baton} command. */
public record CommandResult(int exitStatus, String out, String err) {
  /** Runs a command in this JVM. */
  public static CommandResult execute(List<String> arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitStatus =
        Main.execute(new PrintWriter(out), new PrintWriter(err), arguments.toArray(String[]::new));
    return new CommandResult(exitStatus, out.toString(), err.toString());
  }

  /** Returns this result, or throws {@link AssertionError} if it has another exit status. */
  public CommandResult requireStatus(int expectedStatus) {
    if (exitStatus != expectedStatus) {
      throw new AssertionError(
          "expected exitStatus=%d, but got %s".formatted(expectedStatus, this));
    }
    return this;
  }

  public JsonNode parseJson() {
    return Json.MAPPER.readTree(out);
  }
}
