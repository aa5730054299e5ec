package io.batondb.cql.schema;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Term;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the options of keyspaces and tables. Those that only tune Cassandra have no effect. */
final class Options {
  static final String TTL = "default_time_to_live";

  private static final int MAX_TTL_SECONDS = 630_720_000;

  private static final Set<String> KEYSPACE_OPTIONS = Set.of("replication", "durable_writes");

  private static final Set<String> MAP_OPTIONS =
      Set.of("replication", "caching", "compaction", "compression", "extensions");

  private static final Set<String> TABLE_OPTIONS =
      Set.of(
          TTL,
          "additional_write_policy",
          "allow_auto_snapshot",
          "bloom_filter_fp_chance",
          "caching",
          "cdc",
          "comment",
          "compaction",
          "compression",
          "crc_check_chance",
          "dclocal_read_repair_chance",
          "extensions",
          "gc_grace_seconds",
          "id",
          "incremental_backups",
          "max_index_interval",
          "memtable",
          "memtable_flush_period_in_ms",
          "min_index_interval",
          "read_repair",
          "read_repair_chance",
          "speculative_retry");

  private Options() {}

  /** Returns the warnings. */
  static List<String> validateKeyspaceOptions(Map<String, Term> options, boolean needsReplication) {
    validateNames(options, KEYSPACE_OPTIONS);
    Term replication = options.get("replication");
    if (replication == null && needsReplication) {
      throw CqlException.configuration("Missing mandatory option 'replication'");
    }
    if (replication instanceof Term.OptionMap map && !map.entries().containsKey("class")) {
      throw CqlException.configuration("Missing replication strategy class");
    }
    return List.of(
        "BatonDB ignores a keyspace's replication and durable_writes: every table has the replicas of its pair");
  }

  /** Returns the warnings. */
  static List<String> validateTableOptions(Map<String, Term> options) {
    validateNames(options, TABLE_OPTIONS);
    if (options.get("cdc") instanceof Term.Literal cdc && !cdc.text().equalsIgnoreCase("false")) {
      throw CqlException.unsupported("cdc; see 'baton table create --change-retention'");
    }
    List<String> ignored =
        options.keySet().stream().filter(name -> !name.equals(TTL)).sorted().toList();
    return ignored.isEmpty() ? List.of() : List.of("BatonDB ignores the table options " + ignored);
  }

  private static void validateNames(Map<String, Term> options, Set<String> names) {
    options.forEach((name, value) -> {
      if (!names.contains(name)) {
        throw CqlException.syntax("Unknown property '%s'", name);
      }
      boolean needsMap = MAP_OPTIONS.contains(name);
      if (!(needsMap ? value instanceof Term.OptionMap : value instanceof Term.Literal)) {
        throw CqlException.syntax(
            "Invalid value for property '%s'. It should be a %s",
            name, needsMap ? "map" : "constant");
      }
    });
  }

  /** Returns null if rows never expire. */
  static @Nullable Duration parseTtl(Map<String, Term> options) {
    if (!(options.get(TTL) instanceof Term.Literal literal)) {
      return null;
    }
    int seconds;
    try {
      seconds = Integer.parseInt(literal.text());
    } catch (NumberFormatException _) {
      throw CqlException.syntax("Invalid integer value %s for '%s'", literal.text(), TTL);
    }
    if (seconds < 0 || seconds > MAX_TTL_SECONDS) {
      throw CqlException.configuration("%s=%d must be from 0 to %d", TTL, seconds, MAX_TTL_SECONDS);
    }
    return seconds == 0 ? null : Duration.ofSeconds(seconds);
  }
}
