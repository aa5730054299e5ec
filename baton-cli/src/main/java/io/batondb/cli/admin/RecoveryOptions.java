package io.batondb.cli.admin;

import picocli.CommandLine.Option;

/** The operator's assertions that the recovery commands share. */
final class RecoveryOptions {
  @Option(
      names = "--accept-data-loss",
      description = "Without it, prints the plan and changes nothing.")
  boolean confirmed;

  @Option(
      names = "--powered-off",
      description =
          "Asserts that the servers that do not respond do not run. The plan says when it is needed.")
  boolean poweredOff;
}
