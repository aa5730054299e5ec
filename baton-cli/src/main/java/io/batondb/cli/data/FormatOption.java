package io.batondb.cli.data;

import io.batondb.cli.OutputOptions;
import io.batondb.format.TextFormat;
import picocli.CommandLine.Option;

/** The {@code --format} mixin. */
final class FormatOption {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "jsonl or csv. Default: jsonl, one row object a line. --json prints one array.")
  TextFormat format = TextFormat.JSONL;

  TextFormat getFormat(OutputOptions output) {
    output.requireUsage(
        !output.isJson() || format == TextFormat.JSONL, "--json excludes --format " + format);
    return format;
  }
}
