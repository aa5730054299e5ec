package io.batondb.cli.data;

import io.batondb.cli.PairSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Parameters;

/** The mixin that names one row. */
final class KeyArguments {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "The partition key, then every sort key column.")
  List<String> values = new ArrayList<>();

  Map<String, Object> resolveKey(PairSession session) throws InterruptedException {
    return RowArguments.parseKey(session.resolveTable(table).codec(), values);
  }
}
